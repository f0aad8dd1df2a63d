# A late state disk kept its rescued recording

**Found by** a model that tested the rescue from outside.

**How it showed.** The state disk was mounted 2 s after the start that followed a rescue. The frames stayed there, and the list lacked them without a problem.

**Cause.** The station stopped looking if the directory was missing at its start.

**Fix.** It looks at each station directory that appears at the path, until it stops.

**Test.** `rescued_recording_is_moved_from_a_state_disk_that_is_late`.
