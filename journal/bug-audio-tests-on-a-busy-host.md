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

**A sender dropped sound that could still be played.** Its encoder skipped any capture that was 100 ms late, a rule that is meant for slow picture encoders. With a playout delay of 1 s, a stall of 450 ms lost 350 ms of speech,
in recordings too. Audio is now skipped only after 1 s, and receivers drop what is late for them. The test is `senders_pause_loses_no_audio_that_a_long_playout_delay_can_play`.

**Still open.** A receiver drops only the frames whose deadline passes during its stall (`receivers_pause_loses_only_the_frames_whose_deadline_passes_in_it`), and no priority helps while a hypervisor stalls the core.
Earlier output would, but the RTP output is paced and the console's buffer is meant to stay under 40 ms. `known_issue_receivers_pause_of_60_ms_loses_audio` shows it. The three tests may fail only [in a measured stall](bug-host-stalls-fail-tests.md).
