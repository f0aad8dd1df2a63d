# All listeners stopped batching at once

**Found by** a model, in six runs of `faults-1000`. All had `host_overload` and `media_continuity`. In the seconds after a holder's pause or kill, the listeners' 21 cores were 95% to 99% busy.

**Cause.** A listener woke for every datagram in three states that all listeners enter together:

| State | For how long |
|---|---|
| One slot is silent while others send | 1 s |
| A change of a still screen is incomplete | Up to 1 s of the sender's clock, so for ever if the sender fell silent in it |
| Audio waits behind a gap during a hold-down | The hold-down, so for ever if the sender fell silent in it |

**Fix.** A station with no RTP output and no browser goes on batching in the first state, and uses batches of 10 ms in the second. The second ends after 1 s of the station's own clock,
and the third is gone. A station that plays to someone reads as before.

**Measured** on the scenario's first 70 s with 60 stations, without the faults of listeners, in H.264 with seed 90105 and a bus tick of 2.5 ms. Figures are the protocol thread's mean over 48 listeners, in windows of 0.5 s.
Each build ran once, on a busy host. A thousand listeners saturate 21 cores at 2.1%.

| Build | CPU: median | 90th percentile | Maximum | Time slices a second: median | Maximum |
|---|--:|--:|--:|--:|--:|
| 0.4.0 | 1.06% | 1.82% | 2.31% | 62 | 304 |
| Fixed | 1.00% | 1.22% | 1.52% | 59 | 149 |

**Cost,** by reasoning: at such a station a slide is complete up to 10 ms later, and up to two more audio frames are late after an uplink fade. A recording has those frames.

**Tests.** `unpaced_batching_continues_while_a_holder_is_silent` and `screen_change_whose_sender_falls_silent_is_urgent_for_1_s`. The [stalls that remain](bug-stalls-at-1000-stations.md) have other causes.

**With 1,000 stations,** on commit 3556991, four runs broke no promise. Three passed, at 6%, 7% and 11% steal over the worst 5 s. The fourth (default codec, seed 91001) had 20% and failed `host_overload` 8 times.
0.4.0 failed every run with heavy steal, with up to 17,435 violations of `media_continuity`, and two of three H.264 runs at 16% and 19%.
