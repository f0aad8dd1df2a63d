# The best H.264 for moving pictures

## Problem

Slow senders, and networks with stations of 0.3.0, still use H.264. It is also the second design, against [AV1](av1-encoding.md), and `--codec h264` selects it.
Rates are from `measure_source`. Delay and loss are from `evaluate` in `rain`, with 12 senders for 60 s, beside the cups camera in H.264.

## Longer chains at equal quality

| Screen | Encoder, chain | kbit/s | Luma dB | Delay p99, ms | Video loss |
|---|---|--:|--:|--:|--:|
| Flower film | **OpenH264, 0.42 s** | 1,958 | 37.1 | 786 | 4.2% |
| | OpenH264, 2 s | 1,489 | 37.2 | 810 | 5.5% |
| Action film | **OpenH264, 0.42 s** | 1,940 | 42.5 | 768 | 3.9% |
| | OpenH264, 2 s | 1,695 | 42.3 | 971 | 6.0% |
| Code | OpenH264, 0.7 s | 854 | 42.2 | 673 | 4.8% |
| | OpenH264, 2 s | 441 | 42.1 | 670 | 2.1% |
| | **Copy path, 2 s** | 497 | 42.9 | 669 | 2.3% |
| `scroll` | OpenH264, 0.7 s | 1,534 | 40.3 | 1,107 | 6.0% |
| | OpenH264, 2 s | 1,045 | 39.9 | 845 | 4.4% |
| | **Copy path, 2 s** | 1,000 | 41.4 | 833 | 4.3% |
| Map | OpenH264, 0.7 s | 1,375 | 28.2 | 776 | 6.5% |
| | OpenH264, 2 s | 1,170 | 28.2 | 802 | 5.0% |
| | Copy path, 2 s | 1,457 | 38.7 | 1,041 | 6.1% |

A film saves too little for repair to beat the next keyframe, so it keeps its short chains. Text has long ones, except while its delta frames take over
60% of the ceiling, as in the map's zooms. A camera with 2 s chains and finer keyframes needs 1,230 kbit/s in place of 1,450. That gains 0.4 to 0.9 points of video loss, but
costs fast motion 0.3 to 0.5 dB, so the camera is unchanged.

AV1 gives 510 to 580 ms and 0.6% to 1.1% for code and map in the same model, so it is the default.

## The copy path

**Wrong guess: the copy path halves the rate.** The long chains do that. By itself it gains 0.8 to 1.7 dB on text, keeps the map at its full resolution, and takes
20% to 35% less CPU time on text, although its keyframes are slower.

| Problem | Change | Effect |
|---|---|---|
| Colored text had 2 dB less chroma than from OpenH264. | Chroma is 5 steps finer, and its errors weigh more. | 0.9 dB more than OpenH264, for 4% more bits |
| Scrolling by fractions of a pixel has no copies, and lost 7.8 dB at the 5th percentile. | OpenH264 takes over by the share of copies among the *changed* macroblocks, not among all. | No loss |

The map skips 11% of its pictures at 38 dB, where 0.3.0 skipped 4% at 28 dB. Coarser weights gave 2% at 36 dB, but cost other text 2 dB.
