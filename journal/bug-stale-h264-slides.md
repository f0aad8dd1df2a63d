# Quickly turned slides were over 2 s old

**Found by** a model that tested real stations: five dense pages, 0.4 s apart, beside an H.264 camera at 4.5% loss, left pictures for up to 2.6 s. Ordinary slides did it in a 2,500 kbit/s slot.

**Causes,** from a log of every frame and of the job that each packet served.

| Cause | Fix |
|---|---|
| A keyframe that came 0.5 s after the previous frame and started no scene counted as a refresh, which has no deadline. Turns under 0.5 s apart start no scene. | The encoder reports the age of each frame's change (`change_age`), and such a frame is no refresh. |
| Recovery counted its 2 s from the frame's capture, although the encoder had held the change back for up to 0.7 s. | It counts from the change. |
| Second bursts went oldest first. In the simulated case, 45 packets repaired the frame before the one that a fade had taken. | Only the newest sent change has a second burst. |
| A slide that had not begun waited for video without a limit. | It outranks video 0.9 s after its change. |
| A series of 112 kB slides, the repair of a fade and the camera exceed the slot. Each keyframe then superseded a frame that was half sent. | A slide that closely follows another has at most 0.3 s of the screen rate, not 0.45. |
| A dense slide was encoded in full several times before it fitted: 310 to 580 ms on a busy host. | A sample rejects a quantizer first. |

**Options,** in the `evaluate` example at 5% loss with a fade every 5 s, on synthetic sizes of dense slides with 200 ms of encoding. Counts are of 12,743 changes. A window is 3 s without a fade that lost over half of its video.

| Variant | Over 1.6, 1.8, 2 s | Windows |
|---|---|--:|
| Before | 290, 145, 60 | 0 |
| Recovery from the change, and one second burst | 280, 144, 62 | |
| Those, and slides always outrank video | 19, 3, 0 | 4,258 |
| Those, and slides outrank video after 0.9 s | 84, 26, 7 | 431 |
| The two, and 30% more time between frames | 544, 180, 26 | 5 |
| The two, and the limit of 0.3 s | 11, 0, 0 | 0 |

So no order of packets keeps both promises with the old sizes. With the limit and 350 ms of encoding, the priority lowers 233, 28, 1 of 25,642 to 41, 1, 1. A limit of 0.35 s gives 267, 110, 7.
For ordinary slides at 2,500 kbit/s, the deadline lowers the changes over 1.6 s from 37 to 26 of 16,876, and the single second burst to 11. Second bursts newest first gave 12, and over the newest chain 13.
Finishing a half-sent frame before a keyframe cost more video than it gained.

We first trusted a sample's size to 10%. It can be about 40% too high, which cost a slide in a slot of 2,000 kbit/s 3 dB.

**Result,** on new seeds except in the first two rows.

| | Before | After |
|---|---|---|
| The real case, two runs at load averages of 35 to 55 on 20 cores: stale pictures, highest age | 5, 2.60 s; 22, 2.55 s | 0, 1.78 s; 0, 1.78 s. The first had the 10% tolerance. |
| `screen_freshness-quick-slides` with 60 stations, seeds 9000 to 9023 | 3 fail | None |
| Dense slides in `evaluate`, seeds 88200 up: changes over 2 s of 25,169, delay p99, video loss | 104, 1,915 ms, 17.9% | 0, 1,425 ms, 16.3% |
| Four H.264 speakers (slides, quick slides, `scroll`, `motion`) at 5% loss with a fade every 5 s, seeds 88101 to 88103: delay p99, PSNR, audio and video loss | 1,116 ms, 40.47 dB, 2.07%, 6.95% | 1,112 ms, 40.47 dB, 2.06%, 6.89% |

**Cost.** A dense page that closely follows another is coarser, or has half the resolution, until its sharp keyframe 3 s after the last turn.
With a dense slide every 0.9 s, another model's two real runs lost 13.3% and 9.5% of the camera's frames, against 7.9% and 7.2% before.

**Still open.** A host that needs over about 0.35 s for each slide can miss the limit: at a load average of 170, the real case had pictures of 6.8 s.
`known_issue_slide_is_stale_if_each_takes_900_ms_to_encode` shows it in virtual time. Two such encodings and the channel alone exceed 2 s, so no order of packets helps.
The other two known failures of H.264 screens were not changed. `links/blind-moving-screens` passed 440 of 440 new seeds in H.264, and `arbitration/cut-requesters-from-start` lost half of a camera's frames in 1 of about 24.
With the station's own encoder, we could not reproduce the stale screen without echoes in over 400 further runs with uplink cuts, in slots of 2,500 and 5,000 kbit/s.
`known_issue_film_with_rare_keyframes_is_stale_without_echoes` shows it for an outside encoder.

**Tests.** `quickly_changing_h264_slides_are_fresh`, `dense_slides_that_follow_closely_are_small_and_report_their_wait`, `late_keyframe_of_a_change_within_a_scene_is_no_refresh` and
`slides_that_wait_for_a_sharp_keyframe_stay_fresh_in_any_fade`.
