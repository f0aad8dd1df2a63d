# A change of sources undid a countdown's mute

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** In 4 of 12 countdowns, a concurrent `PATCH /api/floor` switched the microphone on again.

**Cause.** It read the request and wrote it under two locks, and the countdown expired in between.

**Fix.** It does both under one lock. The same reproduction then had 0 of 12.

**Test.** `mute_countdown_silences_the_screen_and_no_concurrent_change_undoes_it`. It meets the race only in some runs, so `change_of_sources_undoes_no_concurrent_mute` switches the microphone from another thread during 2,000 requests.
