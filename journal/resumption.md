# Resuming a grant after a crash

## Problem

A lecturer whose process restarted at once was silent for 6 to 10 s, and lost the slot if a fifth campus was waiting. With a console that asked
again after 0.4 s, a viewer still missed 5.3 s of sound. The new process waited out its own predecessor's lease, although a silent holder is owed 5 s.
Continuing the grant continues its AES-GCM key, so one repeated sequence number would reveal plaintext and allow forgery.

## Options

Only the chosen options were built. The others were rejected by argument, and have no measurements.

| Question | Rejected | Chosen |
|---|---|---|
| What is kept? | The grant and its lease times: every arbitration rule that reads another slot, a gap or a reserver would need a new argument. | The whole arbitration state. A restart is then a cut and a pause, which were already proved and checked. |
| Where? | A file in `/run` or `/dev/shm`: a copy of it can be put back, with old counters. systemd's descriptor store: a station that is started by hand has none. The kernel's keyring: its quota is 200 keys for a user. | System V shared memory, which is in no directory and records its creator. |
| Which lock? | An abstract socket named by the grant: it excludes only within one network namespace, while the memory is visible across them, and any user can take the name. | The segment's attachment count. It has the segment's own scope and permissions, and the segment is the grant's only record. |
| Which counters? | Reserved blocks, or counters derived from the clock: listeners count the jump as loss, and senders size their repair by that. | Exact ones, written before every packet. |
| The role, if only the floor is requested | Waiting for the second command before resuming: it delays every return. Dropping the role: one announcement gives it to a waiting rival. | It resumes with the slot, and ends after 2 s without a request. |
| Before the request | One arbitration state with a muted holder: a station that is never asked would show what its predecessor heard. | A second, suspended state that gets the same packets. |
| Item versions, the title and the count of ended seminars | The state directory: an old or empty disk sets them back within one grant, which listeners take for the end of a seminar. | The checkpoint. |
| A hung station | `WatchdogSec` with its default SIGABRT, whose core dump takes an unknown part of the remaining 2 s. | SIGKILL after 3 s. Only an error in the setup delays the next start. |

## Measurements

Real processes, rain, three restarts in each of five runs. Each cell lists every run's `restart_gap_max_ms`.

| Scenario | Host | ms |
|---|---|---|
| `lone-deck` | Six idle cores | 528, 528, 522, 520, 516 |
| `lone-film` | The same | 652, 715, 659, 595, 584 |
| `deck-1000` with 40 stations | The same, which is too few for four senders | 874, 859, 780, 855, 848 |
| `film-1000` with 40 stations | 20 cores at a load of about 70 | 915, 850, 941, 1,253, 1,111 |
| `deck-1000` with 40 stations | 20 cores at a load of 50 to over 100 | 850, 719, 1,029, 1,196, 1,540 |
| `film-1000` with 40 stations | The same | 948, 1,084, 894, 3,192, 2,679 |

All ten lone runs kept every promise. Only one of the 20 runs with 40 stations passed: encoders fell behind and listeners stalled, also before any restart.
Audio plays 365 ms after its capture, which is the floor of the metric. The rest is the start of the process, the first page or keyframe, and its transfer.

| Case | Result |
|---|---|
| Chromium, a clear channel and a restart at once (one run) | The viewer missed 480 ms of sound, where a new grant cost 5,300. |
| The packaged unit under systemd 252, SIGKILL | The floor request was accepted after 478 and 438 ms, under the same grant. |
| The same with SIGSTOP | After 3,494 and 3,369 ms. |
| A listener of 0.3.0, restarts after 0, 3 and 4.5 s | It followed audio, video, the page, the title, the focus areas and the questions, and counted no missing or rejected packet. It forgets the earlier slides. On a busier host the restart after 4.5 s was not resumed. |

## Wrong guesses

- The wait for the role's request was part of the restored state. After a second crash it had run out before the user could ask. It now starts with each resumption.
- A resumed station named a holder that only its predecessor had heard, and timed it out 4.4 s into its real silence. A cut excuses that, but a new process has no outage. Such a record now shows as unknown.
- Writing only before packets brought back a role that its user had released in the last 20 ms. Commands write too.
- Code that detected a new presenter by a change of grant missed a resumed one, which then scheduled no short grants. A review found it, and the fault search had not,
  because no question followed a resumption for long enough. Crash loops now end with one.
- The watchdog first ended every station after 3 s. A holder that a script had put on air survives a stall of 5 s by itself, but stayed off air after the restart. A listener lost
  its chosen playout delay, its students' connections and its waiting request, and gained nothing. The 3 s now apply only to a holder with a connected console, and 10 s otherwise.
  One cost remains: if that holder's whole machine stalls for nearly 5 s, the kill comes after the stall, too late to resume.
- The checker first gave each process its own outages. A hold-down or a missing echo after a resumption then looked like a violation, although the same after a pause is none.
