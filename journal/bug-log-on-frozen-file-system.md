# A log on a frozen file system delays the exit (open)

**Found by** a model that tested the disk faults of 0.4.0.

**How it showed.** After SIGTERM the station released the floor, but its process stayed until the file system was thawed.

**Cause.** Linux does not interrupt a write that waits for a frozen file system, not even for SIGKILL, and a process ends only with its last thread.

**Fix.** None. Only another process could wait in the station's place, which would cost one for every station that logs to a file. The packaged service logs to a socket, and is not affected.

**Attempt.** With `cat` as that process between the station and the frozen file, the station exited 1.5 s after SIGTERM, and its last lines reached the file at the thaw. But `cat` stayed in its place, also after SIGKILL,
which then cost those lines. A supervisor that waits for the whole service gains nothing, so it was not built in.

**Test.** `known_issue_log_on_a_frozen_file_system_delays_the_exit`, which is expected to fail. It needs root and a loop device.
