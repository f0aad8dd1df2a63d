# The station's loop

## One driver behind a lock

All protocol state sits behind one mutex. The protocol thread waits in `ppoll`; encoder threads and HTTP
handlers take the lock and run the driver themselves. A frame thus reaches the uplink with no thread
switch, and a listener has one thread that ever wakes. Whoever takes the lock reads the socket first:
otherwise, after SIGSTOP, a timer would take the unread queue for silence.

## Wall-clock steps

Arrival times are the kernel's, which are on the wall clock. If that clock steps while datagrams are
queued, each timestamp has two readings. The first version used the later plausible one, because late is only
jitter to a receiver's clock tracking. An audit found both halves of that wrong. On an RTP input the arrival is
the capture time, so late is the harmful direction: a step of 0.13 s in a 1 s pause played audio that was 510 ms
old. And after two steps neither reading applies, so an early one shifted a listener's deadlines for 3 s.

After a step, all that is known is that a datagram arrived since the socket was last empty.

| Socket | Empty within the last 100 ms | Longer ago |
|---|---|---|
| Downlink | The later reading | Dropped, and counted as a local drop |
| Audio input | The start of that period | Dropped |
| Picture input | The start of that period, plus the frame's RTP time since the first frame | The same |

A step shows as a changed offset between the two clocks or, if steps cancel out, as a timestamp that goes back
by over 20 ms. The clocks are read again after a preemption, which would look like a step.

| Tried or considered | Result |
|---|---|
| Dropping only from the timestamp that shows the step | With +0.5 s and then -0.5 s, the late timestamps had already been used, and the listener lost 21 frames after it resumed. A backlog older than 100 ms is now read in full first. After a 3 s pause under four senders, peak memory is 16.5 MiB instead of 14.8. |
| Keeping the later reading for pictures | Implausible timestamps all became "now", so the backlog was refused as a burst, and a screen was 6.9 s old. |
| Dropping pictures too (not built) | A static screen may never be sent again. |
| A `timerfd` with `TFD_TIMER_CANCEL_ON_SET` (not built) | It sees every step, but only a step of the host's real clock can test it. |

Steps that cancel out go unnoticed if no queued datagram follows the backward one closely enough to be out of
order, as when the socket has overflowed by then.

## The log

Lines were written while the driver's lock was held. A frozen disk under the log cost a speaker its slot, and a
failed write ended the process, because `tracing-subscriber` reports it with `eprintln!`, which panics. Services now
write through `tracing-appender`'s lossy queue. Its one call needed three additions.

| Addition | Reason |
|---|---|
| 1,024 entries, not 128,000 | The queue is allocated in full. |
| The thread starts with all signals blocked | The bus waits for SIGTERM with `sigwait`, and any thread that leaves it unblocked would take it and end the process. |
| The guard is dropped on another thread, with a timeout | With a full queue it calls `println!`, which can block or panic. |

The thread did not wake once in 18 s. Side by side in the development profile, five listeners each, the median took
1.54, 1.34 and 1.36% of a core before these changes and those for clock steps, and 1.37, 1.32 and 1.24% after, on a busy
host. Peak memory rose from 13.9 to 14.7 MiB. Commands that end by themselves still write directly: behind a pager, a queue would lose
their output. A pipe to `cat`, as for the trace file, would also let the process exit on a frozen file system, but
costs every station a second process.

## Local drops and link loss

A socket overflow leaves the same gap in sequence numbers as a fade, and `lectern status` reported 30.8% loss on a
lossless channel. The socket's total says neither which slot lost packets nor which gap it explains. `SO_RXQ_OVFL`
attaches the count to each datagram, so the gap before the first datagram with a new count is local. Link loss within
that gap counts as local too.

## Receiver CPU: wake-ups, not packets

The target is 1.5% of a core for four full senders. The first profile was flat: `finish_task_switch` had
24%, no other function had more than 3.2%, and AES-GCM had about 4%. So each wake-up runs on cold caches,
and their number is what matters.

Variants ran side by side on one bus (four senders, rain, tracing on), five processes each, on a busy
32-core virtual machine. Figures are the median process, over three 5 s windows.

| Variant | Wake-ups/s | CPU, 3 ms bundles | CPU, one datagram per packet |
|---|---|---|---|
| Wake for each datagram | 330 (1,400 unbundled) | 2.6 to 3.4% | 5.9 to 7.5% |
| Read every 5 ms, timers exact | 200 | 2.1 to 2.5% | 2.5 to 2.6% |
| The same, all stations in phase | 215 to 265 | 2.3 to 2.7% | 2.4 to 2.8% |
| Read every 10 ms, timers exact | 195 | 2.1 to 2.4% | 2.3 to 2.6% |
| **Reads and timers every 10 ms** | 110 | 1.4 to 1.6% | |
| The same, all stations in phase | 110 | 1.6 to 1.7% | |
| The same, heap in huge pages | 105 | 1.4 to 1.6%, and 1.6 MiB more | |
| Reads and timers every 20 ms | 60 | 0.9 to 1.0% | |

A wake-up costs about 55 µs, and the packets themselves about 0.8% of a core. Wrong guesses: a shared phase
(cheaper for idle processes, but not here) and huge pages. Deferring only the reads stalls at 200 wake-ups,
because four audio streams keep the timer busy.

20 ms outputs audio in pairs, so a station that feeds an RTP output or a browser uses 10 ms, and only the
others use 20 ms. **The median station of a large run is one of the others.** With 10 ms everywhere,
`faults-1000` gave 1.71%. The longer interval leaves 12 ms instead of 22 for scheduling delay; with 60
stations and audio only, 10, 15 and 20 ms all lost 1.34% of audio, at 1.08, 0.89 and 0.79% of a core.

### Build settings and the allocator

Builds ran side by side in one 1,000-station run, about 200 receivers each, so that changes in the host's speed cancel out. Between runs
the same build took 1.33% to 1.49%.

| Change | Receiver CPU | Decision |
|---|--:|---|
| One code generation unit for the protocol crates | -2.7% | Kept |
| `#[inline]` on the per-packet calls, on top of that | -1.4% | Kept |
| Thin link-time optimization | -4.6% | Building the tests takes 59 CPU minutes, too long for 2 cores. |
| The same with one code generation unit everywhere | -6% to -7% | Slower still to build |
| mimalloc | -11% | Its huge pages take 31 MiB, and their page faults stalled stations when media began. |
| mimalloc without huge pages | -1% to -3% | 2 MiB more, and a dependency |
| A vectorized test for solved equations, which had 4% of the profile | +1.5% | No gain at the median. Kept for stations at 40% loss, where the test fell from 2.4 to 1.0 times the cost of the arithmetic, in one profile each. |

## What batching costs, and when it stops

The first version paused batching while a screen frame was incomplete, for 250 ms after a gap in the whole
downlink, and while the station requested or held a slot. That looked sufficient and was not. With 20
stations in rain for 35 s, on seeds 1, 12 and 13:

| | Audio loss over its floor | Video loss | CPU (1 ms bundles) |
|---|---|---|---|
| No batching | 1.08, 1.07, 1.04 | 2.62, 2.39, 1.27% | 4.5 to 5.6% |
| First version | 1.21, 1.19, 1.28 | 2.70, 2.47, 1.33% | 2.1 to 2.5% |

The sender schedules its last copies for the last instant, so any wait loses them. Three cases were
missing: an uplink fade silences only one slot; random loss alone makes about 0.1% of audio frames depend on
their last copy; and video repair can outlast a fixed pause. Batching now also pauses for each of these.
Two of those pauses were later shortened: see [listener-cost.md](listener-cost.md).

Whole runs were too noisy to confirm that, so one relay fed identical packets (3% loss, a 200 ms fade every
2.4 s) to a batching and a non-batching station, three times for 70 s:

| | Batching | No batching |
|---|---|---|
| Audio frames lost of 7,000 | 281, 278, 277 | 283, 279, 278 |
| Video frames late | 57, 56, 49 | 57, 56, 49 |
| Screen frames more than 1 ms later | 12 of 190, by at most 10.4 ms | |

## Audio sent after its deadline

On hosts at 85 to 90% CPU, observers saw 37 audio frames leave at 400 to 439 ms: the thread was preempted
between the deadline check and the send. A sender report went out in between, and woke the observer. Now the
report follows the packet, and the clock is read again after packetization. Preemption inside the system
call remains possible, so a station with an RTP output asks for `SCHED_FIFO`.

A two-core reproduction (140,000 observed frames a run) showed no late frame even before the change, so it
says nothing about the cure. It did show the effect of the priority by itself: audio loss of 1.33% against
1.38%, on a floor of 1.26%, in both of two runs. The first version added `SCHED_RESET_ON_FORK`, which
also reset the encoder threads' nice value and made a sender skip frames in a 1,000-station run.

## The trace file

Writing the trace from the protocol thread stalled it for 400 ms on a busy disk.

| Option | Problem |
|---|---|
| A writer thread | SIGKILL loses the records of frames that are already on air, and the checker then sees receivers output frames that nobody sent. |
| The same, waiting briefly for each write | Narrows that window and does not close it. |
| A shared file mapping | Survives SIGKILL, but a page fault can wait for the disk too. |
| A pipe to `cat` (chosen) | One more sleeping process per traced station, which is not counted in `station_cpu_percent`. It copies two blocks a second for a listener. |

Only the last was built.

## A listener that waits for a busy core

`faults-1000` failed now and then on stalls of 200 to 380 ms, which we blamed on the hypervisor, on disks and on address randomization. Its first 56 s
with 50 stations on six cores stall in the same way, also in 0.3.0, while a real-time probe on each core is never 3 ms late. So the guest's scheduler is enough.
It orders threads by a deadline of their time slice divided by their weight, and a listener has 1/23 of an encoder's weight in the runner.

| Build, in H.264 | Runs that passed | Audio loss, on a floor of 1.24% |
|---|--:|--:|
| 0.3.0 | 0 of 1 | 1.88% |
| 95d8497 | 0 of 3 | 1.96%, and 3.78% under `perf` |
| The protocol thread asks for a time slice of 0.3 ms | 1 of 1 | 1.55% |

That request needs no privilege, so it also serves a station beside its own encoders and a browser. Kernels before 6.12 ignore it.

The same runs show when a large host saturates. A listener takes 1.1% of a core while it batches, and 2.8% in the first second of a holder's silence, when all
of them wake for every datagram and timer. Timers now wait in that state too. It changed nothing with 50 stations, whose bus sends a datagram every
millisecond. With 1,000 it sends one every 3 ms, which is fewer than the timers. Both changes were built together.
