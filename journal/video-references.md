# Reference structure and rate control of video and film

## Problem

After a fade or a late join, a receiver needs a frame's whole chain. At `baseline` video had a 55 kB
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
visible message, if NASM is missing, and no script of ours installed it. Every figure before `cff8017`, and the tag `baseline`
as measured, used the C code. Three runs of `measure_source`, both builds side by side, gave equal sizes and PSNR:

| Mean encoding time, ms | C | Assembly |
|---|--:|--:|
| Video | 9.6 to 12.9 | 4.8 to 5.6 |
| Film | 22.2 to 22.9 | 10.1 to 10.4 |
| Scrolling text | 48.6 to 52.7 | 19.1 to 19.6 |

The scripts now install NASM. A plain `cargo build` without it still succeeds, so that no installation breaks.
