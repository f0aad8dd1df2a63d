# Three tests lose audio frames on a busy host

**Found by** models' runs of the whole CI, in which each of these has failed once or more. All three allow no lost frame for about 5 s.

| Test | Failed, of 8 runs with about 100 runnable threads on 22 cores |
|---|--:|
| `full_disk_is_reported_and_does_not_disturb_the_live_output` | 3 |
| `wall_clock_steps_interrupt_neither_audio_nor_the_grant` | 2 |
| `stalled_viewers_are_disconnected_and_a_reading_viewer_misses_nothing` | 4 |

**Probable cause.** Audio leaves a station 35 ms before its deadline, and reaches it about 100 ms before that. A longer stall at either end drops frames. The first test's gaps were about 19 ms longer than
their missing frames, as when a listener waits for frames that the sender delivered late. The third has no RTP output, so its protocol thread had no real-time priority. We did not trace the scheduler.

**Fix, in part.** The protocol thread asks for real-time priority from its first browser on, and the audio encoder for a short time slice. The gain was not measured.
`station_that_plays_to_a_browser_uses_real_time_priority_where_the_host_allows_it` tests the first.

**Still open.** No priority helps while a hypervisor stalls the core. Earlier output to the console would, but its buffer is meant to stay under 40 ms. The tests are unchanged, and can still fail.
