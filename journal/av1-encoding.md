# AV1 for cameras and moving screens

## Problem

At 0.3.0 a camera and a moving screen filled 80% of the slot, so no schedule could repair a fade. The task was fewer bits and smaller
bursts at the same PSNR, on any clip. All figures are from `measure_source`, 20 s of each looped clip. `noisy`, `cam flower`, `film cups`,
`film class`, `pdf` and `fractional` were made for this work from the other clips and a manual. They took part in choosing the weights,
so no clip here is a blind test.

## libaom's settings

Five seconds of a clip at fixed quantizers. Rates are converted to equal luma PSNR with an assumed slope. Times are one thread on a busy host, and vary by half.

| Change | Effect by itself | Kept |
|---|---|---|
| The defaults of a real-time-only build. A full build updates its cost tables in every superblock. | Talk: 23 to about 17 ms a frame, 9% more bits | Yes |
| Order hints, 64-point transforms, CfL, smooth intra, rectangular partitions, trellis | Under 1% each | No |
| CDEF | 5% to 8% fewer bits | Yes |
| Angle deltas | 2% to 3% fewer | Yes |
| 64x64 superblocks at 1080p | 4% fewer | Yes |
| Speed 8 against 10 | Cameras 8% fewer, films none | Cameras 8, films 10 |
| Speed 8 against 9 on the map | 2.5 dB more at 8% fewer bits | Text 8 |
| Speed 11 for keyframes alone | A third to a half of their time, 1% to 6% more bits | Cameras and films |
| Two tile columns, or four | 2% or 3% more bits. Four cut a text keyframe's time by a third. | Two, above 1280 pixels |
| Keyframe 8 steps finer, every eighth frame 7 | Cameras 8% to 13% fewer bits, action film 8% more | Cameras |
| Three temporal layers | 12% to 28% more bits | No |
| Palettes | 3 to 6 dB on text | Text |
| Intra block copy | Code keyframes 57 to 24 kB, but 65 to 222 ms on four threads. Nothing on the map. | No |

SVT-AV1 was not measured again. Debian 12 has version 1.4, the crate downloads a binary or needs bindgen, and libaom met the targets.

**Wrong guess: luma is the constraint.** The fast mode decision leaves out most chroma residuals. At equal luma the talking head lost 2.2 dB
of Cb, films up to 0.95 dB, and code had 6 dB too much luma at equal chroma.

| Remedy | Result |
|---|---|
| A full mode decision (speed 6) in every eighth frame | Recovers it, for 25% more CPU time and frames of 80 ms. libaom refuses it at 1080p. |
| The finer frames above, at speed 8 | Enough for cameras: 0.2 dB lost at worst |
| The chroma offset of `tune=ssimulacra2`, with its other effects turned off | Text gains 2 dB for 5% more bits, and films 0.7 dB. Cameras lose 0.3 dB of luma, so only screens use it. |

## The quality rule

0.3.0's PSNR ranges from 36 to 47 dB over these clips, so a fixed PSNR or quantizer either loses 10 dB or drives hard clips to the ceiling.
A fixed rate ignores that long chains save most on calm content. The rule weighs a stream's own keyframe and delta sizes into the rate that
H.264 with short chains would need, and holds that at the ceiling. Running H.264 beside AV1 to copy its PSNR would be exact, but costs 0.2 to 0.7 cores.

| Clip | 0.3.0 kbit/s | Luma dB | 5th percentile | AV1 kbit/s | Luma | 5th percentile | Chroma |
|---|--:|--:|--:|--:|--:|--:|--:|
| Camera: class | 1,456 | 46.1 | 45.0 | 666 | 0.0 | +0.2 | 0.0 |
| cups | 1,450 | 36.0 | 33.8 | 705 | +0.3 | +0.5 | +0.1 |
| talk | 1,450 | 47.0 | 45.8 | 659 | +0.7 | +0.9 | -0.2 |
| noisy | 1,448 | 38.9 | 38.7 | 661 | +0.1 | +0.1 | -0.1 |
| flower | 1,454 | 38.6 | 37.5 | 689 | +0.1 | -0.4 | +0.1 |
| generated | 1,437 | 42.0 | 41.6 | 685 | +0.2 | +0.2 | +0.5 |
| Film: flower | 1,958 | 37.1 | 35.8 | 833 | +1.3 | +1.4 | +1.7 |
| action | 1,942 | 42.5 | 40.1 | 944 | +0.6 | +1.0 | +0.6 |
| cups | 1,952 | 35.9 | 34.0 | 888 | -0.2 | -0.1 | +0.1 |
| class | 1,931 | 45.2 | 43.8 | 772 | +0.5 | +0.6 | +0.4 |
| generated `film` | 1,948 | 38.4 | 37.8 | 801 | -0.1 | +0.2 | +0.5 |
| generated `motion` | 1,913 | 39.5 | 38.7 | 746 | **-0.33** | 0.0 | +0.7 |
| Text: code | 854 | 42.2 | 40.7 | 291 | +4.8 | +3.7 | -0.1 |
| map | 1,374 | 28.2 | 25.2 | 770 | +11.7 | +10.1 | +1.4 |
| pdf | 1,190 | 44.1 | 40.2 | 375 | +4.2 | +4.0 | gray |
| fractional | 1,922 | 42.3 | 40.1 | 1,007 | -0.1 | -0.9 | gray |
| generated `scroll` | 1,534 | 40.3 | 39.0 | 477 | +3.4 | +3.8 | **-1.0** |

The two gray clips have exact chroma in H.264. In AV1 a few frames have over 80 dB in place of the limit of 100.

## Bursts

| Problem | Change | Effect |
|---|---|---|
| With camera noise, the quantizer oscillated. | It falls by a twentieth of the difference in each frame. | Largest delta frame 83 to 24 kB |
| Each zoom of the map started at a fine quantizer. | For text it falls three to four times as slowly. | Modelled p99 581 to 554 ms, for 1.7 dB |
| A cut was a 94 kB delta frame, and overflowed its chain into a 106 kB keyframe. | Cuts are found before encoding, and a keyframe's size is predicted from its gradients. | One keyframe of 71 kB. Skipped map pictures 6.7% to 1.3%. |
| Fast scrolling looked like a cut. | A picture with a shift is none. | `scroll` 808 to 526 kbit/s |
| Keyframes of text stay large: 18 quantizer steps halve them. | 6 steps coarser (not kept) | 56 to 50 kB, 1 ms of p99, and 1.2 dB of chroma |
| | Keeping the following frames as coarse as a limited keyframe (not kept) | `scroll` lost 3 dB. |
| At 750 kbit/s the map was halved. | AV1 text is never halved for its rate. | 27.6 to 36 dB |
| A slow keyframe made a live screen skip pictures: 4.3% of the map's on a loaded sender. | Two replaced pictures wait. | Tested, but not measured on real processes |

## Real processes

150 stations for 60 s on 32 cores, one seed each, before the last changes of the weights. Each sender had a real camera clip and four cores, and used 1.2 to 2.3.

| | Flower | Action | Code | Map | All |
|---|--:|--:|--:|--:|--:|
| `rain`: screen delay p99, ms | 550 | 563 | 529 | 610 | 563 |
| `rain`: video loss | 0.83% | 1.18% | 0.77% | 1.18% | 0.99% |
| `clear`: screen delay p99, ms | 443 | 411 | 501 | 504 | 479 |

## Falling back to H.264

The first rule used only the mean encoding time. In `faults-1000` on a host with 15% steal, cameras stayed under it and still skipped 3% to 4% of their
pictures after slow frames. Repeated skips now end AV1 too.

## Live slides stay H.264

Over 15 pages of a Beamer deck, a page change took 2.8 kB at 46 dB with the slide encoder. AV1's text profile took 6.2 kB, or a keyframe of 21 kB, at 50 dB, and longer.
