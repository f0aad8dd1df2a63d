# The rescue at an exit misjudged the speakers between two seminars

**Found by** a model that tested the rescue from outside.

**How it showed.** The disk filled after **End seminar**, and the next seminar began before the exit. The rescue lacked the next lecturer's first 9 s, or recorded a guest who had stayed on air.

**Cause.** It started at the oldest unstored message with the first writer's newest knowledge of who had outlasted the end, which the next seminar had cleared.

**Fix.** The backlog's context follows the views as they leave the backlog, so it has that knowledge as of its oldest message.

**Test.** `speaker_who_preceded_the_next_seminar_is_rescued_whole`.
