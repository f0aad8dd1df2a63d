# The watchdog ended a station in a stall that its grant would survive

**Found by** a model that measured resumption under the packaged service.

**How it showed.** A stall of the whole machine of nearly 5 s got a speaker's station killed too late to resume, although its grant would have held.

**Cause.** While a console would resume the grant, the watchdog's timeout was 3 s, so that a hung station restarts within the 5 s. systemd cannot tell that hang from a stall of the machine.

**Fix.** Under a service with a watchdog, the station starts a child process that enforces the 3 s. It counts its own timeouts of 250 ms, so a stall that stops it too counts once. systemd's timeout stays at 10 s,
and returns to 3 s if the child ends. A thread of the station was rejected, because it cannot end a process that hangs as a whole. The cost is one idle process.

**Test.** `watchdog_spares_a_stalled_machine_and_ends_a_hung_speaker` stops both processes, and then only the station. It uses a mock of systemd's socket, and the fix has not run under systemd itself.
