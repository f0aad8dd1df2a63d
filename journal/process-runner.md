# Running a scenario on real processes

**Problem.** One host runs the bus, up to 1,000 stations, four encoders and the observers. Whatever delays
the bus or an encoder looks like weather or like a protocol fault, so the runner must not disturb what it
measures, and must notice when the host does.

## Structure

- A scheduler thread only hands out steps. Each station has its own worker thread and queue, so file
  order holds per station and a slow station delays no other. Pauses go through the same queue, so no
  request is in flight to a stopped process.
- `hold_s` needs the instant of a grant. Polling 999 waiting stations at 10 Hz would be 10,000 requests a
  second, so the API has a long poll. Polling was not built.
- Stations die with the runner through a process group whose leader waits on a pipe. `PR_SET_PDEATHSIG`
  was rejected without measuring: it forces `fork` in the process that holds the bus.

## Scheduling priority

All runs were on 32 cores shared with other work, one run per row.

| Set-up | Scenario | Video loss | Bus lateness p99 | Encoders |
|---|---|---|---|---|
| Nice -15 (bus), -10 (senders), -5 (receivers); other autogroups at load 75 | standard-slides | 49.4% | 6.8 ms | 946 kbit/s of video |
| The same, in its own autogroup with a high weight | standard-slides | 4.3% | 2.5 ms | 1,471 kbit/s |
| -15, -10, -5; autogroups off | faults-1000 | 14.5% | 5.6 ms | up to 10% of frames skipped |
| -20, -16, -2 | its first 50 s | 4.5% | 3.9 ms | kept up |
| -20, -16, -2, where every requester is a sender | question-rush | 16.0% | 7.1 ms | 12% skipped |
| -20, -16, -2, where only a holder is a sender | question-rush | 2.3% | 4.1 ms | kept up |

- Wrong guess: that nice values would protect a run from unrelated builds. With
  `sched_autogroup_enabled`, they count only within one autogroup.
- The encoders skipped frames while 26% of the host was idle. Five nice levels give an encoder the weight
  of three receivers, and about 30 share each core. Fourteen levels give it the weight of 23.
- A static list of senders is useless when 999 stations ask. The priority now follows the grant.
- Giving the protocol thread `SCHED_FIFO` with `SCHED_RESET_ON_FORK` also reset the nice value of the encoder
  threads that it started. One sender then skipped 17% of its frames in faults-1000.
- The hypervisor withheld 10% to 12% of the CPU just after a run whose bus lateness had climbed from 6 to
  91 ms at constant load. No process shows that cause, so the runner now warns of it.
- 1,000 stations that exited together stalled the bus for 794 ms, so exits are spread over 2 s.
- With these priorities `faults-1000` passed twice on an idle host and failed three times beside builds. Later it
  failed on idle hosts too: see the next two sections.
- Fault tests that ran side by side started about 16 encoders at once. One took 219 ms for its first frame
  and skipped five, so the station now encodes one frame before its first capture. In another test an audio
  packet took 42 ms from its deadline check to the observer's socket, and arrived after the station had
  sent the next two. We take that for a stall of a virtual CPU, which no check in the station can cover.

## The first use of memory

On a newly started virtual machine, `faults-1000` failed as `host_overload`: 22 stations stalled for up to
about 300 ms when media began. They fault in 4 GiB within 2.5 s there. Touching a GiB took 0.4 s where the
hypervisor had mapped it before and 3.7 s where it had not, so a second run on the same machine hid the cause.

To reproduce it, another process held all mapped memory while 800 stations played the scenario's first 11 s.
The two versions ran alternately on an idle host.

| | Overload violations | Bus lateness p99 | Slowest join |
|---|---|---|---|
| Before | 69, 197, 56 | 86, 22, 11 ms | 1,493, 2,119, 1,135 ms |
| The runner touches the memory first | 0, 0, 0 | 4.5, 6.7, 4.6 ms | 814, 852, 817 ms |

That adds about 3 s to the start. The runner keeps one page in 128, because the guest returns free 2 MiB blocks
to the hypervisor. Touching the memory in each station was not built: it would move the same stall to the
moment when 800 of them start.

## Receivers that starve beside an encoder

`faults-1000` still failed `host_overload` in three runs of three, with a few scattered stalls of 207 to 326 ms. We blamed the
hypervisor, but one of those runs had under 3% of steal around its stalls. The host was 70% to 95% busy, and the cause was our own
nice values. A receiver has 1/23 of an encoder's weight and 1/56 of a bus thread's, so after one turn on a core with such a
thread it waits that many times as long, and the load balancer does not move it in time.

The pass mark hides the trend, so we counted heartbeats over 50 ms late, in the scenario's first 30 s with all 1,000 stations
running. Each row is one run. The first four were confined to 24 cores, to stand for a slower host.

| Cores | Set-up | Over 50 ms | Worst, ms | Bus lateness p99, ms |
|--:|---|--:|--:|--:|
| 24 | Nice -20, -16, -2 on all cores | 123 | 190 | 4.8 |
| 24 | Nice -14, -12, -2 | 1 | 58 | 8.5 |
| 24 | Receivers kept off 6 cores, the others anywhere | 4 | 66 | 4.3 |
| 24 | 6 cores for the bus and the senders, 18 for receivers | 0 | | 6.7 |
| 32 | Nice -20, -16, -2 on all cores (2% steal) | 17 | 80 | 4.8 |
| 32 | Receivers kept off 8 cores, the others anywhere (10% steal) | 28 | 154 | 6.1 |
| 32 | 8 and 24 cores (5% steal) | 0 | | 7.2 |
| 32 | 10 and 22 cores | 3 | 57 | 4.4 |
| 32 | Senders on 8 cores, receivers on 24, the bus anywhere | 3 | 60 | 4.1 |
| 32 | Senders on 6, receivers on 26, a real-time bus anywhere | 94 | 211 | 3.1 |
| 32 | **9 and 23 cores, a real-time bus** | 2 | 87 | 3.1 |
| 32 | No priorities, as without root | 0 | | 7.5 |
| 32 | No priorities, 9 and 23 cores | 0 | | 4.5 |

We chose the bold row. Its worst heartbeat in a whole run was 105 ms late. The partition stays on without permission to raise
priorities, where it helps the bus. It applies only to a run that keeps the host busy, because small runs share a host in
the tests and would all reserve the same cores. The bus has 5 sending threads on its 9 cores, in place of 7.
The same profile showed that the encoders ran without assembly: see `video-references.md`.

At first "busy" meant half of the host, and two other scenarios paid for it. One run each:

| Scenario | With the partition | Without |
|---|---|---|
| `question-rush` | Failed `host_overload`: two new holders skipped audio. Requesters do not batch, so 999 need more than 24 cores. | Passed |
| `standard-slides-1000` | Screen delay p50 355 and p99 565 ms. Four slides are encoded at once on 8 cores, and the hypervisor withheld up to 36%. | 323 and 479 ms, with up to 9% withheld |

The partition now needs an estimated load of three quarters of the host, and at most a quarter of the stations as requesters.

Nine reserved cores were too few on a slow host. These are all the whole runs of `faults-1000` with a partition:

| Reserved cores | Withheld, at most | Receiver CPU | Result |
|--:|--:|--:|---|
| 9 | Under 5% | 1.49% | Passed |
| 9 | Not recorded | | Passed, as a test |
| 9 | 11% | 1.65% | Failed. Two encoders skipped up to 5% of their video, a screen was stale, and stations at 40% loss stalled for 1.5 s. |
| 9, with the vectorized test of `station-loop.md` | 16% | 1.67% | Failed. Three encoders skipped frames, which broke `screen_freshness` and `late_join`. No receiver stalled, although the host was 95% busy. |
| 11 | 13% | 1.40% | Passed. The worst heartbeat was 91 ms late. |
| 11 | Under 5% | 1.31% | Passed |

Saturated receivers wake less often and keep up, and saturated encoders do not, so the margin belongs to the reserved cores. The host was
also faster in the last two runs, so they do not show that 11 cores are enough on a slow one.

## Observers

- Kernel timestamps let one thread drain 96 sockets every 20 ms without losing precision. The observed time
  trails the station's own log by 0.2 to 0.5 ms at p99.
- A decoding result is cached under the hash of its whole chain, so eight stations that output the same
  frames cost one decode. The busiest slot's decoder took 24% of a core with a 2 Mbit/s screen.
- Comparing with the source needs the sender's log, so it happens after the run, on up to 150 frames per
  slot. That bounds the time after a run (5 to 10 s) and the memory, whatever its length.
- The observers found what the stations' own logs hid: audio that passed the deadline check at 397.6 ms
  reached the socket at 401 ms, and at up to 424 ms with 1,000 stations. The station sent an RTCP report
  between the check and the audio packet, and could be preempted there.
- Our own bug: frames were polled only when a packet arrived, so a stream's first and only slide stayed in
  the reorder buffer. It failed 4 of the first 30 random scenarios as `observer_agreement`.

## Several hosts

The first plan put all speakers on the hub's host and fetched their logs after the run. The hub's reliable
broadcast made it simpler to mirror them live from any host. Times are converted with the line through
each host's first and last clock sample, which removes constant drift and cannot reorder a log.
