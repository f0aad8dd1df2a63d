# An H.264 encoder for slides

## Problem

At `baseline` (commit `fcb9c5a`) a new slide was an OpenH264 keyframe: 72.7 kB at 41.9 dB, after 52 to 59 ms of encoding.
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
measured PSNR replaces a noisy estimate. The overlap was later removed: see
[the tail of a real deck](#the-tail-of-a-real-deck).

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

## The tail of a real deck

On a deck of prose, dense code and photographs, real runs had a delay p99 no better than `baseline`'s
([against-baseline.md](against-baseline.md) describes decks A, B and C). The senders' traces showed why: **code after
prose took 110 to 270 ms from capture to encoded frame**, and the other slides 10 to 50. Neither `lectern simulate`,
which assumes 25 ms, nor `evaluate` with fixed encoding times could show that.

The cause was the overlap. The speculative delta frame ran in the same Rayon pool as the sample that was to cancel
it. A thread that waited for part of the sample could steal a speculative slice, and the decision waited for that
slice. A delta frame from an unrelated slide is the slowest case of the motion search, so such a slide took about as
long on 4 cores as on 1, where the sample always runs first. In the real runs four senders did this at the same
moment on 8 cores. Generated slides never cancel, so the measurements that chose the overlap missed it.

| From capture to output of deck A's 66 kB code slide, without loss | `baseline` | Before | After |
|---|--:|--:|--:|
| Size, kB | 76 | 66 | 66 |
| Encoding, one sender on 4 cores, ms | 37 | 83 to 94 | 27 |
| Slowest encoding of a real run, four senders on 8 or 9 cores, ms | not read | 216 to 361 | 63 to 105 |
| Sending at 2.4 ms a packet, without video in between, ms | 136 | 119 | 119 |
| Satellite, ms | 270 | 270 | 270 |

A fade adds up to 200 ms and the time to replace the packets that it destroyed.

### Each change by itself

Times are the mean and the largest over a deck's slides, each the median of three alternating runs on a shared host.
Single-core times varied by up to 20% between runs.

| Change | Gain | Cost |
|---|---|---|
| The sample first, then one encoding | On 4 cores, deck A 37 and 94 ms to 17 and 28, and deck C 131 and 188 to 52 and 96. The same bytes. | Generated slides: 14.1 to 15.0 ms on 18 cores, 21.3 to 21.1 on 8, 31.2 to 32.3 on 4 |
| Intra chroma coded only if a luma mode can win, and plain loops to collect patches | 10% to 14% of a generated slide's CPU time, which is within the noise. None on deck A. The same bytes. | |
| Intra 4x4 modes compared by rounded levels | 14% to 19% of the CPU time on deck A, 13% on B, 15% on C | 0.2% to 0.4% more bytes |
| A finer quantizer for small keyframes below 38.5 dB | Deck A's PSNR from 38.9 dB (lowest 35.0) to 40.3 (39.1). `baseline` has 39.0 (35.4). | Its mean slide grows from 37.2 to 41.7 kB, and its median delay by about 12 ms |

The overlapped design is commit `b58a771`. On generated slides it is about 1 ms faster alone, and 4 to 5 ms at the
median when four senders share 9 cores.

The finer quantizer was first limited by a model of six steps per doubling of the size. Uniform grain grew from 38 to
100 kB against a limit of 62, which the new test caught. The size is now sampled at both quantizers, and that picture
takes 54 kB.

### What did not help

We first suspected the photographs, and then the repair of large frames. The photographs were the deck's smallest
and among its fastest frames. These are scheduler variants in `evaluate`, with 54 senders of 4 receivers on seeds 1 to 54.
Cells are screen delay p90, p99 and p99.9 in ms, and video loss in percent. None gains over 1.3% at p99 and each costs
video, so the scheduler is unchanged.

| Variant for an isolated change | Deck A | Deck B |
|---|---|---|
| Unchanged | 433, 579, 832; 1.70 | 750, 980, 1,201; 2.07 |
| One deviation more protection | 418, 577, 798; 1.72 | 751, 973, 1,188; 2.10 |
| Two deviations more | 417, 577, 762; 1.73 | 751, 972, 1,188; 2.11 |
| A second burst that starts up to 40 packets early, not 16 | 417, 600, 783; 1.79 | 751, 969, 1,188; 2.17 |
| A second burst 30% longer | 434, 578, 780; 1.74 | 751, 968, 1,188; 2.16 |
| 99% screen-only fill, not two thirds | 433, 579, 753; 1.89 | 750, 975, 1,188; 2.19 |

What remains is size: dense code at 1920x1080 after another kind of slide is a keyframe of 130 to 180 kB, and H.264
cannot copy glyphs within a picture. On deck A the encoder also needs about twice `baseline`'s CPU time, so it is faster
only with more than two free cores.

## Wrong guesses

- We expected careful intra coding to reach about 42 kB at 40 dB. It reaches 52 kB.
- We expected vectors of about 36 bits each to hold a delta frame at 22 to 25 kB. It is half that.
- The first slide generator had 12 sentence forms, so consecutive slides shared whole phrases. That would
  have flattered prediction, and it got 48 before `fcb9c5a`.
