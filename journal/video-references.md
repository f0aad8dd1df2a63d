# Reference structure and rate control of video and film

## Problem

After a fade or a late join, a receiver needs a frame's whole chain. At `baseline` (commit `fcb9c5a`) video had a 55 kB
keyframe every 28 frames, and a film one of 96 kB every 10. Beside a film the slot has about 90 spare
packets a second, so repair could not catch up before the next keyframe, and the screen broke its 2 s
promise. Video PSNR could fall by at most 0.5 dB.

## Video

Twenty seconds of seed 1, with three temporal layers. Offsets add to the quantizer. Each row differs
from the row that it names in one way.

| | Change | kbit/s | Keyframe kB | PSNR |
|---|---|--:|--:|--:|
| a | `baseline` | 1,484 | 54.6 | 42.40 |
| b | a, lower rate | 1,461 | 53.9 | 42.36 |
| c | b, CABAC | 1,462 | 52.8 | 42.49 |
| | c, slower mode decision (not kept) | 1,461 | 51.8 | 42.53 |
| | c, keyframe every 24 frames | 1,449 | 50.4 | 42.43 |
| d | c, every 20 | 1,449 | 48.5 | 42.31 |
| | c, every 16 | 1,457 | 45.3 | 42.15 |
| e | d, keyframe offset 3 | 1,450 | 34.8 | 42.13 |
| | **e, keyframe offset 4, base-layer offset 2 and a lower rate (chosen)** | 1,438 | 34.4 | 42.00 |

The last row's offsets lower video loss beside a film by 0.2 points. It is 0.39 to 0.41 dB under
`baseline` on three seeds.

## Temporal layers against long-term references

Both use row e and the real encoder. With long-term references every fourth frame depends only on the
keyframe. No station could select it, so it is kept only in commit 95ca4c7, where the switch is
`VideoReferences::LongTerm`, or `--long-term-references` in the `measure_source`
and `record_frames` examples. Loss figures are from the `evaluate` example of `lectern-media`, in rain.

| | PSNR | Slides: loss | Freeze p99 | Join p99 | Film: loss | Freeze p99 | Join p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Temporal layers** | 42.13 | 1.79% | 466 | 735 | 4.77% | 833 | 1,093 |
| Long-term references | 41.50 | 1.82% | 400 | 712 | 4.10% | 800 | 1,065 |

Long-term references help only when the slot is full, and end 0.9 dB under `baseline`, so layers are the default.

OpenH264 uses a long-term reference only in reply to receiver feedback, which we synthesize. It applies
the confirmation of a keyframe only after the next base-layer frame, and fails if asked to use it earlier.

## Film

| Change, each on top of the last | Keyframe kB | Largest delta kB | PSNR |
|---|--:|--:|--:|
| `baseline` | 95.9 | 31 | 40.69 |
| CABAC | 94.3 | 28 | 41.22 |
| Keyframe every 5 frames | 84.9 | 23 | 40.19 |
| Four slices on four threads | 84.6 | 24 | 40.16 |
| Keyframe offset 4 (not kept) | 59.6 | 39 | 39.75 |
| **Offsets 4, 2, 1, 0, 0 along the chain** | 57.7 | 31 | 39.52 |

A coarser keyframe alone moves its bytes into the next frame, which restores the detail. The film pays
1.2 dB for its short chains. Encoding fell from 40 to 21 ms a frame, and for scrolling text from 52 to 41 ms.

## Scrolling text

With a keyframe every 10 frames, a receiver had one chance to recover within 2 s of a fade. In a
simulated 3,750 kbit/s slot with 5% loss and 5% corruption, 14 of 40 seeds broke `screen_freshness`.
Every 7 frames gave 1 of 40, and every 5 gave 4. We chose 7, although it raises the simulated delay p99
in rain from 967 to 1,103 ms.

## Rate control

OpenH264's rate control doesn't cap a frame's size, so it is off. Ours picks one quantizer at which a
keyframe and its delta frames fit their budget. Its first version let the quantizer fall freely, and a
delta frame after a coarse keyframe took 110 kB. It now falls by at most one step a frame.

## OpenH264 without its assembly

A profile of the whole host showed only `_c` functions in the encoders. The library's build script falls back to C, without a
visible message, if NASM is missing, and no script of ours installed it. Every figure before `cff8017`, and `baseline`
as measured, used the C code. Three runs of `measure_source`, both builds side by side, gave equal sizes and PSNR:

| Mean encoding time, ms | C | Assembly |
|---|--:|--:|
| Video | 9.6 to 12.9 | 4.8 to 5.6 |
| Film | 22.2 to 22.9 | 10.1 to 10.4 |
| Scrolling text | 48.6 to 52.7 | 19.1 to 19.6 |

The scripts now install NASM. A plain `cargo build` without it still succeeds, so that no installation breaks.

## Longer groups, for 1% video loss beside a deck

Beside a deck the camera lost 1.4% to 1.5% of its frames in rain. The target was 1%, or 2.25 frames per fade.

A frame must leave within about 205 ms of its encoding, and a fade lasts 200 ms. With the delay equal to the burst, the optimal
streaming code (Martinian and Sundberg; Badr and Khisti) has rate 1/2 and is a repetition at the deadline. Video takes 36% of the slot,
and fill that ends at the expiring frame is already that code. A frame of `n` packets is still lost for `4.8 n - 8` ms of fade
positions, so the bound for the old frame sizes is about 0.3%, and the 26-packet keyframe causes most of it.

Schedules closer to the streaming code, from `evaluate` beside a static screen (18 senders, 5 receivers, 120 s):

| Change, by itself | Group of 20 | Group of 40 |
|---|--:|--:|
| None | 1.19% | 0.84% |
| A keyframe's repair starts early, by 2 or 3.5 ms per symbol | 1.25%, 1.36% | |
| New frames yield while the expiring frame's `n + 1` repair packets are due | 1.06% | 0.88% |
| The same with `1.3 n + 2` | 1.51% | |
| Only keyframes yield | 1.12% | |
| An arrival margin of 4 ms in place of 8 | 1.19% | |
| No repair for a discardable frame that it cannot complete | 1.19% | |

None was kept: the one gain vanishes with longer groups. They were a few lines each and were not committed.
Fewer and cheaper keyframes did the work. These are from `lectern simulate` with four senders, 16 stations and two seeds:

| Group, keyframe offset, base offset | Keyframe kB | PSNR, mean and lowest | Deck: loss | Film: loss | Film: join p99 |
|---|--:|--:|--:|--:|--:|
| 20, 4, 2 (before) | 34.4 | 42.00, 39.7 | 1.50%, 1.37% | 5.02%, 4.91% | 900, 698 |
| **40, 6, 3 (chosen)** | 31.1 | 42.04, 39.0 | 1.14%, 0.95% | 4.55%, 4.29% | 1,010, 724 |
| 48, 8, 2 | 25.5 | 42.12, 38.2 | 1.11%, 0.96% | | |
| 48, 7, 3 | 27.8 | 41.99, 38.6 | 1.01%, 0.87% | 4.68%, 4.10% | 1,496, 790 |
| 60, 7, 3 | | | 0.95%, 0.86% | 4.72%, 4.38% | 1,097, 919 |

We expected long groups to hurt beside a film, and planned to switch by screen activity. Loss fell there too, so there is no switch.
The price is joining beside a film, where a station that misses a keyframe's repair waits for the next one. In a 3,750 kbit/s slot with
5% loss and 5% corruption, join p99 was 1.2 s with 20 frames, 2.1 s with 48 and 2.5 s with 60, 
and 48 was the default for a while (b02b99b). A larger sample then showed joins of up to 3.05 s there, because one lost keyframe costs 3.2 s.
With 40 frames two keyframes fit in the 3 s of `late_join`, which outranks the last 0.1 point of loss.
Without temporal layers (group 60) loss was 0.89% against 0.82%, and joins took 275 ms longer.

## A second attempt at 1%

Real runs beside a deck lost 1.10% to 1.14%. Each row is one change, in `evaluate` beside a static screen (16 senders, 8 receivers, 120 s), with the real encoder's sizes.

| Encoder | PSNR, dB | Video loss, % |
|---|--:|--:|
| None | 42.10 | 0.86 |
| Keyframes 2 or 3 steps coarser | 41.83, 41.70 | 0.81, 0.80 |
| Base layer 1 step coarser | 41.75 | 0.82 |
| Middle layer 1 step coarser | 42.21 | 0.88 |
| Both layers 1 step coarser | 42.01 | 0.82 |
| Groups of 44 frames | 42.10 | 0.81 |
| OpenH264's high complexity | 42.13 | 0.85 |
| Background detection, or other deblocking offsets | 41.91 to 42.08 | 0.86 to 0.87 |

| Schedule (24 senders) | Video loss, % |
|---|--:|
| None | 0.87 |
| Fill moves on to the next frame once the expiring one has had its share | 0.90 to 1.09 |
| Fill moves on to a larger frame | 1.20 to 1.82 |
| Protection yields to the expiring frame's repair | 0.85 |
| New frames yield to it | 0.87, 0.88 |
| An arrival margin of 4, 16 or 24 ms | 0.84, 0.87, 1.01 |

A fade is exactly six frames long, so a frame's last repair and the source symbols of the sixth after it compete for the same instant. Whichever yields loses what the other gains.

In `lectern simulate` beside the Beamer deck (24 stations, four seeds), loss was 1.07%. Giving video 90% of the idle packets in place of 30% made it 1.00%, but the pages' p99 rose from 442 to
462 ms and their PSNR fell by 1 dB. A second burst that never precedes video gave 1.06%.

Groups that follow the spare capacity were not built. A station that joins needs a whole window of video before it can use a page's combined packets, so longer groups delay its
first page even where capacity is ample. Every remaining 0.05 points costs PSNR, page delay or join time, so nothing was changed.
