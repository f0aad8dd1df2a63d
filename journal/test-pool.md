# One pool for all tests

## Problem

CI took 35 to 45 minutes on 32 cores. Test targets ran one after another, although most of their tests wait in real time. Browser files had ten cores each.
`reserve_cores` counted lock files and pinned nothing, so real-time tests shared cores. Four target directories each built the dependencies.

## Decision

`run_tests` starts each test as a process on cores of its own, longest first, with EASY backfilling. A test states its cores by calling `reserve_cores`, as before.
If it has too few, it exits there, and is queued again with that count. `tests/durations.tsv` only saves that first start and orders the queue.

| Option | Why not |
|---|---|
| cargo-nextest with `threads-required` | It pins nothing, and runs no browser files or fuzzers. The cores would be stated in a second file, and a scenario's are computed. |
| A test waits for its cores in a broker | A waiting test holds a process and a position in the queue, and a test that runs itself again in a namespace has deadlocked that way before. |
| Simulations at idle priority on the cores of real-time tests | They would use the idle time, but share caches and hyperthreads, which the stall rule cannot see. |

All builds now use `target/`. The installation test shares the dependencies through Cargo's `build-dir`, and keeps its own final binary. Only the fuzzers' instrumented crates are built a second time.

## Measurements

No run had an idle host: other programs kept the load average between 20 and 160. These are the reserved core-seconds of such runs, so the simulations' figures are too high.

| Group | Core-seconds |
|---|--:|
| 30 browser files, on 4 cores each except two | 5,825 |
| 207 tests of `tests/station`, before those with pictures got four cores | 1,967 |
| One simulation of 1,000 stations | 890 |
| 300 random fault scenarios | 1,555 |
| The fuzzers' cold build, in CPU time | 885 |

One whole run on 30 cores, at a load average of 70 to 160, took 104 s to build the tests and 1,850 s to run 1,899 jobs. The linters and the fuzzers were built cold, and the two real runs of 1,000 stations were skipped.
The aim of 20 minutes on 32 idle cores has not been measured.

No browser file needed its ten cores to pass.

## What failed

- `--codec auto` is H.264 under four cores, so pinning silently took AV1 out of most real-time tests, and one test of AV1 passed without it. A model's review found that.
  A station with a picture input and the default codec now gets four cores, and the fault tests of AV1 assert that it was sent.
- A test that asked for every core was queued before later requests, and no job was backfilled while a running one was past its estimate. Two jobs then had 16 cores to themselves for 7 minutes.
  Such a test now goes last, and an overdue job is expected to overrun by as much again.
- The chain of Cargo jobs began with the documentation tests, on one core. Long tests took the other cores meanwhile, and the fuzzers' build waited 7 minutes for six. The chain now begins with its widest jobs.
- The station tests chose the ports of their RTP outputs with a counter in the process, which separates nothing once each test is a process. They now lock a range with an abstract socket.
