# The watchdog ends a station in a stall that its grant would survive (open)

**Found by** a model that measured resumption under the packaged service.

**How it showed.** A stall of the whole machine of nearly 5 s got a speaker's station killed too late to resume, although its grant would have held.

**Cause.** While a console would resume the grant, the watchdog's timeout is 3 s, so that a hung station restarts within the 5 s. systemd cannot tell that hang from a stall of the machine.

**Fix.** None was tried. A timeout over 5 s would cost every hung speaker its grant instead. A fix needs a supervisor that ignores the time for which it was itself stalled.

**Test.** `known_issue_watchdog_expires_in_a_stall_that_the_grant_survives`, which is expected to fail. It uses a mock of systemd's socket.
