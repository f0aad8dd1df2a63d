# An H.264 encoder for slides

## Problem

At `baseline` a new slide was an OpenH264 keyframe: 72.7 kB at 41.9 dB, after 52 to 59 ms of encoding.
The slot carries 1,340 bytes in 2.5 ms, so sending took another 136 ms. Apart from the satellite and the
fades, these were the two largest terms of the screen delay. One kilobyte is worth about 2 ms.

## Options

Slides repeat their glyphs, but anywhere on the page and at any subpixel phase. H.264 can express
that: vectors reach 2,048 samples sideways and 512 vertically, in quarter samples. Encoders don't look that far.

On two consecutive prose slides rendered by Chromium:

| Encoder | Second slide | PSNR |
|---|--:|--:|
| OpenH264 keyframe, quantizer 30 | 87 kB | 41.1 |
| Our keyframe (CABAC, rate-distortion decisions) | 76 kB | 41.7 |
| x264 `veryslow` delta frame, `me=umh:merange=512` (GPL, and not a Cargo build) | 16.3 kB | 39.9 |
| Our delta frame | 11.1 kB | 42.1 |

We wrote the encoder. It has Intra 4x4 and 16x16, inter partitions down to 8x8, and CABAC. While a
slide is shown, it puts a 4x4 thumbnail of every detailed patch into a k-d tree. It gets its reference
picture by decoding its own output with OpenH264, so it needs no deblocking filter.

## Each change by itself

Twelve pairs of generated slides on seeds 100 to 111. Sizes are scaled to 40 dB at 10% per dB. CPU
times come from a busy machine and vary by about 10%. The first row is the starting point for the rest.

| Change | kB | CPU ms | Kept |
|---|--:|--:|---|
| Four indexed shapes, 8 leaves searched, 16 slices, quantizer 37 | 9.70 | 188 | |
| No index, only local search | 48.9 | 145 | No: the index is the whole gain |
| Index of 16x16 only | 11.27 | 100 | No |
| Indexes of 16x16, 8x16 and 8x8 | 9.83 | 146 | Yes |
| 4x8 partitions with their own index | 9.31 | 213 | No: about as much time lost as gained |
| 2 leaves searched | 9.79 | 144 | Yes |
| Index searched only above a cost of 50 bits, not 25 | 9.74 | 150 | Yes |
| No vector cost in the index search | 9.84 | 198 | No |
| No vertical subpixel refinement | 9.88 | 164 | No |
| Whole-sample refinement too | 9.68 | 206 | No |
| No Intra 4x4 in delta frames | 10.62 | 184 | No |
| 1 slice | 8.58 | 165 | No: serial |
| 32 slices | 10.85 | 192 | No: a slice costs 75 bytes |
| `cabac_init_idc` 1, 2 | 9.76, 9.79 | 181, 180 | No |
| Reference at 40.2 dB (52 kB), not 42.7 dB (63 kB) | 11.21 | 208 | Between: 42 dB, 59 kB |

The kept shortcuts and tighter early exits together gave 9.94 kB in about 90 ms of CPU time.

Deblocking costs text keyframes 0.5 dB and gains a full-page photograph 1.5 dB, so it is chosen per picture.

## Choosing the frame type and quantizer

A model from block variances failed: at one quantizer, predictable slides came out 2 dB better than
unpredictable ones of equal variance. The encoder now encodes a 6% sample both ways. It sends a keyframe
when the delta frame would be over 75% of one, because a delta frame lengthens a joiner's chain.

Analysis, sample and encoding were first three parallel stages in a row. Running the analysis on the
calling thread and starting the common plan beside the sample gave these mean times, in three
alternating runs on an idle machine. It also cut the largest slide from 19.1 to 16.3 kB, because the
measured PSNR replaces a noisy estimate.

| Cores | `baseline` (earlier runs) | Stages in a row | Overlapped |
|--:|---|---|---|
| 32 | 57.0, 52.1, 59.1 | 18.8, 18.4, 19.4 | 15.5, 16.6, 17.3 |
| 8 | | 20.2, 22.2, 24.3 | 20.3, 20.8, 21.3 |
| 2 | 56.5, 51.3, 53.1 | 46.9, 48.3, 50.8 | 42.6, 45.7, 61.0 |

The roofline for 90 ms of work in 16 slices is 6 ms. The rest is thread wake-up and uneven slices: the
slowest takes up to twice the mean. Sending slices as they finish would save part of those 10 ms, and was not built.

## Generality

Ten slides rendered by Chromium, with prose, dense code and photographs, ordered so that most follow a
slide of another kind. Four became delta frames. The delays are from one run each of 20 real stations in rain
for 125 s, and include the transport's changes since `baseline`.

| | Mean kB | Largest kB | Mean dB | Lowest dB | Delay p50 | Delay p99 | Join p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | 89 | 178 | 41.1 | 38.7 | 591 | 945 | 895 |
| Slide encoder | 47 | 117 | 40.4 | 39.2 | 400 | 786 | 715 |

Code after code takes 31 kB against 178. Code after prose gains only a quarter.

## Wrong guesses

- We expected careful intra coding to reach about 42 kB at 40 dB. It reaches 52 kB.
- We expected vectors of about 36 bits each to hold a delta frame at 22 to 25 kB. It is half that.
- The first slide generator had 12 sentence forms, so consecutive slides shared whole phrases. That would
  have flattered prediction, and it got 48 before `baseline` was tagged.
