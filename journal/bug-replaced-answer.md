# An old disk or a namesake replaced a counted answer

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** An unsent answer on an old disk replaced a newer, counted one. Of two stations with one name, the second replaced the first's answer, which was lost if that station had stopped or the poll closed.

**Cause.** Revisions of two processes that never knew each other were compared. Any answer under the own name was first taken for one from before a restart.

**Fix.** An answer from a disk yields to a process that the disk does not know. A process that heard the presenter before the poll opened cannot have an earlier answer, so it marks its name as shared at once. A displaced answer returns as a counted one.

**Tests.** `unsent_answer_on_an_old_disk_yields_to_a_newer_one`, `namesake_does_not_replace_the_answer_of_a_stopped_station` and `answer_that_a_namesake_displaces_returns_after_the_close` failed before the fix.

**Open.** A station with a shared name that loses its disk during a poll and answers again counts twice. It sends and receives the same packets as a third station of that name that has just started, whose answer must count. `known_issue_namesake_that_loses_its_disk_counts_twice` shows it, and `namesake_that_loses_its_disk_looks_like_a_third_one` plays the pair.
