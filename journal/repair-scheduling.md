# Repair scheduling

## Problem

The first scheduler (`baseline`, commit `fcb9c5a`) sent video, then the screen, each with 10% repair, and split the rest
of the slot between the two streams' newest chains. On real processes in rain it had a slide delay p99 of
880 ms, 4.06% video loss and 1.15 times the audio floor. The targets were 680 ms, 2.5% and 1.10.

## Method

A real run has about 140 slides and 24 uplink fades, too few to rank designs. The `evaluate` example runs
the real sender and receivers over the channel model, with the real encoders' frame sizes, in seconds:

```
alias example='cargo run -q --release -p lectern-media --example'
example record_frames > video.csv
example record_frames -- --screen slides --duration-s 300 > slides.csv
example evaluate -- video.csv slides.csv --receiver-count 6 --seed 101
```

That is 32 senders, 6 receivers each, 180 s and 1,920 joins. **All figures here are from this tool** unless
marked. Rules were tuned on seeds 1 to 32 and the tables use 101 to 132, which also informed the last
choice of video slack. Encoding times were fixed so that host load did not enter (video 10 ms, its keyframes
20; slides 20, film 26, scrolling 48; at `baseline` slides 55, film 35 and 100, scrolling 56 and 90). Joins
leave out process start. For `baseline` the tool gives 834 ms, 3.97% and 1.15, close to the real run.

## Roofline

Audio takes 275 kbit/s and control about 80. The rest of a slot is 415 full packets a second, 2.4 ms each.

| From capture to output of a 12.7 kB slide | ms |
|---|--:|
| Encoding | 20 |
| The packet already in the slot | 1 |
| 9.5 packets | 22 |
| Channel | 270 |
| Jitter and bundling | 3 |
| **Median** (measured: 316) | **316** |

Fades hit a receiver 0.13 times a second, so 2.9% of slides overlap one, and p99 lies among those. No
schedule delivers such a slide before its fade ends. With the whole slot given to the slide for good, the
worst 1% of slides finish 124 ms plus two burst lengths after they are queued, which puts the limit at about
470 ms. The result is 490. Of that, 270 is the satellite and about 150 the fade.

Beside a film, sources take all but 94 packets a second. A fade destroys about 66 packets, so repair cannot
heal both streams. Each further packet per second is worth about 0.05 points of video loss.

## Encoder and scheduler, each by itself

Cells are screen delay p99 in ms, video loss in percent, and join p99 in ms.

| | Slides | Film |
|---|---|---|
| `baseline` | 834, 3.97, 895 | 1,896, 8.84, 2,272 |
| New scheduler only | 728, 2.09, 901 | 1,506, 7.50, 1,868 |
| New encoders only | 507, 3.66, 712 | 1,054, 7.17, 1,217 |
| Both | 490, 1.85, 735 | 1,019, 5.00, 1,125 |
| Final: also a smaller video base layer and 200 ms of video slack | 490, 1.71, 731 | 1,042, 4.50, 1,089 |

Most of the screen delay came from the encoders (predicted slides, a film keyframe every 500 ms). Most of
the video loss, and all of the audio, came from the scheduler.

## Each rule by itself

Each row removes one rule from "Both".

| Without | Content | Result | Reading |
|---|---|---|---|
| One code across both streams | Slides | 492, 2.84, 706 | The largest gain. The sender need not guess which stream a receiver lacks. |
| Fill that ends at the frame about to expire | Slides | 489, 2.30, 672 | A receiver catches up frame by frame. It costs joiners 60 ms. |
| Treating a refresh keyframe as not urgent | Slides | 489, 2.23, 751 | |
| Slide before video | Slides | 511, 1.84, 733 | With 72 kB slides: 837 instead of 728. |
| Second burst after a fade length | Slides | 510, 1.82, 739 | With 72 kB slides: 843 instead of 728. |
| Early start of the second burst | Slides | 505, 1.84, 736 | |
| Screen-only fill after a change | Slides | 493, 1.66, 735 | Costs video. Kept for the maximum (666 against 852) and for long fades. |
| Last audio copy 8 ms before the deadline, not 18 | Slides | audio 1.152 times the floor, not 1.047 | Same bytes on air. |
| Video-only fill beside frequent keyframes | Film | 954, 6.08, 1,124 | A joint window makes video wait for screen symbols that are never recovered. |
| Video slack (20 ms instead of 150) | Film | 910, 5.68, 1,021 | Video always first gives 1,048, 4.78. |
| Four deviations of keyframe protection | Film | 1,071, 4.45, 1,125 | Costs video. Kept for `screen_freshness`, which needs the keyframe after a fade. |
| Protection that covers the previous 50 ms | Film | 1,018, 5.06, 1,108 | |

## Generality

| Case | `baseline` | `3e6f240` |
|---|---|---|
| Scrolling | 1,204, 7.84, 1,677 | 907, 4.87, 1,167 |
| Storm, slides | 1,388, 17.9, 1,636 | 848, 13.0, 1,354 |
| Storm, film | 3,607, 28.9, over 4,000 | 1,753, 19.7, 1,751 |
| 100 ms fades, slides | 754, 2.18, 832 | 416, 0.57, 576 |
| 400 ms fades, slides | 1,078, 7.47, 1,107 | 710, 5.33, 957 |
| 3,750 kbit/s, slides | 936, 3.45, 985 | 493, 1.71, 797 |
| 3,750 kbit/s, film | 1,582, 7.07, 1,850 | 981, 3.92, 1,087 |
| Synthetic sizes of an outside encoder: no layers, a 72 kB screen keyframe each second | 744, 7.34, 1,477 | 662, 6.01, 1,040 |
| Playout delay 670 ms, slides | 834, 3.07, 1,061; audio 1.36% | 489, 1.11, 854; audio 0.032% |

One figure was worse: the outside encoder's maximum screen delay, 1,174 against 1,000 ms.
The scrolling row predates the shorter keyframe interval of [scrolling-keyframes.md](scrolling-keyframes.md).

## RTP input from a real encoder

The synthetic sizes above hid a regression. These use the frame sizes of x264 (`veryfast`, `zerolatency`, a
keyframe each second): 1,456 kbit/s of video, beside text slides at 1,109 kbit/s or a fractal zoom at 1,895.
Cells are screen delay p50 and p99 in ms and video loss in percent, for seeds 1 to 128 with 3 receivers each.
Each row adds to the one above.

| | Slides | Zoom |
|---|---|---|
| `baseline` | 478, 935, 7.21 | 355, 1,176, 7.81 |
| `8c3915b` | 459, 1,130, 6.39 | 361, 1,120, 7.94 |
| The keyframe rate from three intervals | 446, 938, 6.91 | 361, 1,120, 7.94 |
| No screen-only fill later than 850 ms after a keyframe | 446, 945, 6.02 | 361, 1,134, 7.86 |
| 80 ms of video slack instead of 170 | 387, 952, 6.03 | 325, 1,090, 7.78 |
| Protection of 2 and 0 deviations instead of 4 and 2 | 384, 937, 5.98 | 324, 1,080, 7.68 |
| 900 ms instead of 850 | 384, 921, 6.55 | 324, 1,073, 7.77 |
| 4 and 2 deviations again (chosen) | 387, 940, 6.62 | 325, 1,083, 7.83 |

x264 puts a keyframe at a slide change. That shortened one interval, the screen counted as having frequent
keyframes, and fill left it out just when it mattered. Our first guesses were too little fill and too much video
slack: 1,100 ms of screen-only fill gave 1,123 ms, and 100 ms of slack gave 1,121. The gains over `baseline`
stay small, because both p99 values are a wait for the next keyframe, which an RTP encoder cannot be asked for.
With 5% loss and 5% corruption, the lower protection moved the zoom's p99 from 1,218 to 1,265 ms, and video loss
from 15.4% to 13.7%.

The lower protection was a mistake: it was tuned on p99, and the independent check then saw `screen_freshness` fail four times.
Random loss broke a chain, and a fade took the next keyframe. `evaluate` now counts the changes that the promise covers and that took over
1.6, 1.8 and 2 s. With that check's frame sizes, 5% loss and a 4,850 kbit/s slot, they were 29, 11 and 1 of 593,878 with the lower
protection, and none with 4 and 2 deviations. That leaves the slides' p99 5 ms, and the zoom's video loss 0.02 points, above `baseline`.

## Protection against corruption

Seeds 7231 and 7267 of the random scenarios broke `screen_freshness`. A receiver that had lost a delta frame
before a fade had one keyframe left before the limit, and 5% corruption on top of 5% loss exceeded that
keyframe's protection. Protection now follows the excess loss that the sender measures on its own downlink and
covers delta frames, and a screen frame yields to video for at most 200 ms.
`scenarios/media/corrupt-moving-screens.toml` provokes the case.

Each row removes one rule from `b6259a0`. The figures are from `lectern simulate` on that scenario with seeds 501 to
508: the sum of the violations and the means of the rest.

| Without | `screen_freshness` violations | Screen delay p99, ms | Maximum, ms | Video loss, % |
|---|--:|--:|--:|--:|
| Nothing | 0 | 1,143 | 1,471 | 13.9 |
| The excess loss in the mean `m` of the protection | 0 | 1,165 | 1,670 | 12.7 |
| The deviations of delta frames | 0 | 1,189 | 1,639 | 12.9 |
| The 200 ms limit on yielding to video | 0 | 1,154 | 1,445 | 13.5 |
| All three | 9, with 5 seeds | 1,290 | 2,151 | 11.8 |

The first two rules each lower the maximum by 170 to 200 ms and cost about one point of video loss. Beside them, the
limit on yielding has no clear gain with these seeds and costs 0.5 points. It stays, because eight seeds cannot exclude a
violation as rare as the two that prompted it.

## What failed

These used the tuning seeds and earlier frame sizes, so compare only within a line.

- **Leaving video's random loss to the fill.** Beside a film the fill comes in clumps 500 ms apart. Video
  loss was 21% without one repair packet per frame and 5.1% with it.
- **A repair quota per frame, scheduled by deadline.** 1.21% against 1.19% for simply ending the window at
  the expiring frame.
- **Fill over base-layer frames only.** Expected to matter beside a film; 4.91% against 4.92%.
- **A second burst for video keyframes.** The estimate was a gain of 0.5 points. It lost 0.4, and 100 ms of
  screen delay. More protection directly after the keyframe lost 0.1: the same fade takes it.
- **No protection for discardable frames.** 5.70% against 4.91%.
- **Detecting motion by bytes alone.** One large keyframe a second counted as motion and lost its priority
  (806 ms against 660). Each frame now counts as at most 12 kB.
- **An unbounded repair horizon.** With a playout delay of seconds, fill would cover symbols that receivers
  have freed. Found by reading the code; the horizon is now 500 ms.

Not built: a sender-side model of the receiver population, and sending while the encoder still works. The
first has at most 20 ms of slide delay left to gain, and so has the second.
