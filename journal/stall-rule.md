# One rule for stalls of the host

## Problem

Real-time tests run on virtual machines that have lost up to 50% of their CPU time ([stalls](bug-host-stalls-fail-tests.md), [at 1,000 stations](bug-stalls-at-1000-stations.md)).
Each refused CI run had added an allowance, and a model's design review showed that together they passed real faults:

- A stall of any core counted, and stalls added up over 11 s.
- Among 1,000 stations `host_overload` excused itself and its surroundings, so a station that blocked for 200 ms passed.
- The allowances parsed the checker's messages, and multiplied a stall by 2 to 6.

## Decision

The checker states, for a violation that time can cause, the stages of the path, and the span and length of each delay. `lectern-stalls` samples the kernel's counters for each thread of a test's processes.
A violation is set aside only if one thread of the path was stalled in that span for that length. The run is then invalid. `docs/guarantees.md` has the table.

| Evidence | Source | Why it is needed |
|---|---|---|
| Waiting in a run queue | `/proc/PID/task/TID/schedstat` | 48 stations share a core. A probe of high priority does not share their wait, which is why two earlier failures had "no measured stall". |
| Steal | `/proc/stat`, for the core in the thread's `stat` | A thread whose timer is on a stolen core is asleep, so it has no wait. |
| A late timer interrupt | A sleeping thread on each core: its lateness less its own wait | Steal has a unit of 10 ms, and omits a paused machine. |

Steal counts only if the thread runs in that sample or the next, so a thread that blocks gains nothing from it.

## Options

| Option | Why not |
|---|---|
| Scheduler tracepoints or context-switch records through perf | They are exact, but need root, so a user's run would follow another rule than CI's. |
| Subtract the whole process's CPU time from a thread's wait | A speaker's encoders use over one core, so no wait of a speaker would ever count. Only threads that were seen on the same core are subtracted. |
| Subtract only the thread's own process | A listener with an RTP output has real-time priority. When it spins on the core of the speaker, the speaker waits exactly as long as the loss lasts, which would excuse it. All processes of the path are subtracted. |
| Require only the excess over a limit | A block of 200 ms exceeds `media_continuity` by about 15 ms, which any busy host supplies. A gap needs a stall of its whole length. |
| Repeat an invalid run | A rare fault would pass on the second try. |

## Tests

`tests/host_stalls.rs` injects three sleeps or busy loops of 300 to 800 ms into a speaker's or a listener's protocol thread, and each run fails. A foreign thread that takes the core of the speaker, the bus or
the listener for 300 ms makes the run invalid. A guest cannot cause steal, so its attribution has unit tests only.

Under a load average of about 100 from other programs, one browser test failed with 20 ms of stall for a delay of 46 ms. Its relay runs in the test's own process, which the path had omitted.
That process is now on the path. The run was not repeated, so this cause is not confirmed.

## Limits

- A thread's core is sampled every 20 ms, and less often among many threads. A thread that visits a core between two samples is missed.
- Short stalls of one thread add up within a delay's span. At a steal of 20%, a gap of up to 100 ms can be set aside although a fault caused it. The run is then invalid, not passed.
- In a scenario, every outside encoder counts as part of each speaker's path. The station and browser tests count all their stations.
- Only the losses of a stall's own length are explained. A stall of the bus in a stream's first 2 s has cost three times its length, and such a run fails.
