# One scheduler, and repair for long chains

## Problem

0.3.0 (commit 0cd40c2) chained six schedulers, and none knew of the 2 s promise. It held only if keyframes came often and left quickly. With
`scroll`, a keyframe yielded to video for so long that one fade could take its tail and the head of the next one. AV1 was about to make
keyframes rare, and the old schedule then gave the screen nearly all idle repair: 3.2% to 3.4% video loss at half the bit rate.

## Method

All figures are from the `evaluate` example of `lectern-transport-model`: the real sender and receivers, the channel model and recorded frame sizes.
Unless stated, that is 12 senders with 8 receivers for 90 s in `rain`, seeds 1 to 12, which are also the tuning seeds. Cells are screen delay p99 in ms and video loss in percent.
Each variant was a constant read from the environment, in a build that was not committed. "AV1 films" are the first AV1 encoder's sizes for two real films beside real cameras,
with encoding times halved because the host was busy. "H.264" is 0.3.0's encoders on generated content, and "x264" is `veryfast` at 1.5 and 2 Mbit/s on real clips.

## Roofline

A slot has 415 packets a second for pictures. Fades reach a receiver 0.13 times a second, so p99 is the frame that was sent 77 ms into a fade: 270 + encoding + 123 ms, plus the time to repair
what was lost until then. At 750 + 750 kbit/s, sources take 150 packets, initial repair 65 and a repeat of video 90. With no keyframes that would give about 490 ms. The rest is keyframes: one fade in eight
hits each stream's, and each 10 kB then costs 55 ms.

## Result

| Frame sizes | 0.3.0's schedule | This one |
|---|---|---|
| AV1 films | 571, 3.39 | 594, 1.29 |
| AV1 code and map | 851, 3.23 | 847, 1.85 |
| H.264 `film` | 850, 3.79 | 816, 4.23 |
| H.264 `motion` | 986, 3.79 | 912, 4.31 |
| H.264 `scroll` | 1,044, 5.63 | 1,015, 5.38 |
| H.264 slides (48 senders, 12 receivers, 120 s) | 492, 1.55 | 495, 1.51 to 1.57 |
| x264 film and map, a keyframe each second | 1,275, 9.20 | 1,211, 8.43 |
| Slides with a 73 kB keyframe each second, beside x264 | 856, 6.58 | 917, 5.60 |

So with AV1 the fall in screen delay is the codec's, and the fall in video loss is the schedule's.

The promise was tested at 5% loss with a fade every 5 s, on 16 senders for 150 s. The counts are changes that it covers and that took over 1.6, 1.8 and 2 s. The old schedule had 40 receivers, and this one 30.

| Frame sizes | 0.3.0's schedule | This one |
|---|---|---|
| H.264 `scroll` | 71, 9, 0 | 6, 0, 0 |
| x264, a keyframe each second | 802, 10, 0 | 42, 2, 0 |
| x264, every 2 s | 6,818, 657, 9 | 2,556, 126, 0 |

## Each rule by itself

AV1 films. Each row changes one thing in the state of the time, whose result is in the last column.

| Change | Result | Before | Kept |
|---|---|---|---|
| No repeat of video before its deadline | 567, 2.18 | 616, 1.32 | No. This is the real trade-off: `MIN_VIDEO_REPEAT_SHARE` above 1 buys 30 to 50 ms for 0.9 points of video. |
| The repeat yields to a screen backlog of 30 ms, not 100 | 598, 1.41 | 616, 1.32 | Yes, at 40 |
| The repeat starts with the short last source symbol | 583, 1.33 | 599, 1.41 | Yes |
| The repeat also covers the screen of 330 ms ago | 595, 1.40 | 599, 1.41 | Yes: join p99 fell from 1,521 to 1,379 ms, and p99 with random fades from 917 to 890. |
| One more packet in each repeat | 606, 1.14 | 583, 1.33 | No |
| Idle windows end 200 ms back, not 160 | 601, 1.28 | 599, 1.41 | Yes |
| All idle repair for the screen alone, not half | 609, 1.72 | 616, 1.32 | No |
| Video's initial repair also covers the screen | 584, 1.48 | 599, 1.41 | No: it moves along the same trade-off. |
| No initial repair of video | 573, 3.03 | 599, 1.41 | No |
| No late audio | 586, 1.32 | 599, 1.41 | No: see [late-audio.md](late-audio.md). |
| The screen's deadline 120 ms after queueing, not 200 | 618, 1.50 | 616, 1.32 | No |

A slide's second burst after the measured fade length gave 596 against 637 ms with fades of 50 to 500 ms, and nothing at p99 with 250 ms or in `storm`. Slides are few, so that is within twice the noise.
The keyframe request after a gap in the echoes has a test and no measurement.

## What failed

- **Recovery over the sent frames alone** starved everything. A fade that reaches a half-sent frame needs that frame, and the recovery outranked its source symbols. Recovery now finishes the frame first.
- **Counting only repair that omits video** forced 65 packets after each refresh of a slide: 530, 1.84 against 495, 1.57.
- **Letting any screen frame outrank video after 250 ms.** With x264 keyframes every 2 s, each recovery left a backlog that video then carried for seconds: 25% loss with no fade at all. At 500 ms it is 1.1%, and at 700 ms 158 changes were stale.
- **Forgetting the assumed losses at a keyframe's first packet** left 31 stale changes there. The keyframe now inherits their deadlines.
- **Deciding by the spare share alone** whether a screen is left to its keyframes. We wanted no rule on keyframe intervals, but `motion` and `scroll` have nearly equal spare shares and need opposite repair: two existing tests failed,
  with 432 ms of video lost in a fade and 92 stalled frames. One threshold remains, where 0.3.0 had two, and the promise no longer depends on it.
- **Fractional initial repair of video** in a full slot: 9.2% loss against 4.2%.
- **The middle audio copy at 0.67 or 0.7 of its span** changed nothing: 1.052 against 1.053 times the floor. We tried it because `fade_costs_under_half_its_length_in_audio_and_video` gave 94.2 ms against its limit of 94 in two
  intermediate states. That figure follows the phase of the packets, and the test has almost no margin.
- At first the model did not pass the content class on, so slides were tuned against a wrong result. The rows above are from after that.

Pages, files and the reduced-rate stream still choose among their own packets with their own rules. Only their order against frames is the scheduler's.

## Collisions in a full slot

In `arbitration/cut-requesters-from-start`, probes destroy about a tenth of all packets on top of rain. With full-rate H.264, 0.3.0 broke `screen_freshness` in 1 of 16 simulated seeds, and so did this schedule (3 of 48).
On 32 seeds that include those three, recovery for up to 20% loss left 1 failure and was kept. Raising all required repair to 15% left 2, leaving no screen to its keyframes under such loss broke `media_continuity` once,
and an earlier priority for delta frames left 3. The remaining failure follows a fade just before the first collisions, which no sender has measured yet.

## Keyframes of a screen that is left to them

With 0.3.0's H.264 encoders, `moving-screens` failed 1 of 300 simulated seeds (83192): `motion` stalled for 1.3 s with no outage, and a fade followed. That fits random loss of two keyframes in a row, each about 1% with two
deviations of repair, but we did not trace the packets. All keyframes of a full slot now get three.

## A camera's join time

An AV1 camera's chain lasts 3.2 to 3.5 s, so a joiner must solve for it. A noisy screen or a deck that turns quickly left too little repair for that, and 6 of 20,000 random scenarios broke `late_join`.
A chain that is 1.35 s old now ends unless it has had `f` repair symbols for each source symbol. The model's cells have 960 joins at 5% loss: the longest join, then screen delay p99, in ms.

| `f` | `links/camera-joiners`, seed 1: join p99, maximum | AV1 camera, H.264 `film` | AV1 camera, AV1 map |
|---|---|---|---|
| No rule | 3,552, 3,779 | 2,977, 763 | 2,208, 629 |
| 0.7 | | 2,592, 783 | 2,208, 629 |
| **1** | 2,308, 2,493 | 2,444, 777 | 2,208, 629 |
| 1.25 | 2,308, 2,493 | 1,962, 892 | 2,092, 652 |

The keyframes raise that scenario's video loss from 15.8% to 17.9%, and lower it from 5.3% to 4.1% beside `film`. A limit of 1.5 s whenever the spare share is under 0.4 gave 1,306 and 896 beside `film`.
We did not keep it, because pages that are sent ahead count as spare.
