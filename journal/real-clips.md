# Measuring real clips

## Problem

Scenarios had only generated pictures. A change of codec or schedule could win delay by skipping pictures, blurring a few
frames or starving chroma, and no metric would show it. Generated screens also take the sampled pipeline at 10 or 25
pictures a second, while a shared window takes the live one at 30.

## Options

| Option | Result |
|---|---|
| A source inside the station, beside the generated ones | Not built. The live pipeline reports only the pictures that it takes, at the time at which it encodes them. A picture that it skips or defers would be invisible, and the source has no access to the station's drifting clock. |
| An outside encoder, with a number stamped on each picture | Kept for `input` and the GStreamer comparison. It adds a lossy encoding and its delay, and changes the picture. |
| The runner uploads raw pictures through the capture socket | Chosen. It is a browser's path, and the runner's log has every change, whatever the station does with it. |

Files are decoded before the run. PSNR is measured in the station, on a thread that leaves the sender's four cores, and whose
CPU time the runner subtracts. There it can measure every camera frame. One reference chain in three would be too few when chains are long.

The simulator loops whole passes of a file. Ending the loop at the last keyframe, as for generated content, would
weight the pictures differently for each keyframe interval, and so bias a comparison of encoders.

## The encoders and schedule of 0.3.0

Simulated: 150 stations in `rain` for 120 s, one seed, four senders. PSNR is mean luma / its 5th percentile / mean chroma, in dB.

| Screen | kbit/s | PSNR | Skipped | Delay p50 / p99 / p99.9, ms | Camera | kbit/s | PSNR | Video loss |
|---|--:|--:|--:|--:|---|--:|--:|--:|
| Action film | 1,938 | 42.5 / 40.5 / 47.4 | 0% | 343 / 838 / 1,124 | Talking head | 1,453 | 47.1 / 46.0 / 50.5 | 4.1% |
| Film of plants | 1,920 | 37.1 / 36.1 / 44.7 | 0% | 368 / 861 / 1,154 | Classroom | 1,446 | 46.2 / 45.2 / 48.6 | 4.7% |
| Code editor | 785 | 42.3 / 40.8 / 50.2 | 0% | 301 / 822 / 1,095 | Fast hands | 1,413 | 35.8 / 33.8 / 42.2 | 4.4% |
| Map | 1,317 | 27.9 / 25.3 / 40.7 | 1.0% | 326 / 900 / 1,231 | Talking head | 1,454 | 47.1 / 46.0 / 50.5 | 5.0% |

In 24 s with the first sender alone, real processes on a busy host agreed with the simulator within 0.25 dB in every mean. The film's 5th
percentile was 2.1 dB lower, and its median delay 27 ms longer. So compare real runs with real runs.

## Wrong guess

Replacing a file by other content was meant to be invisible. But a station withdraws the source of a capture that ends, and
`state_sync` reported the 30 ms without a screen. The runner now logs the withdrawal and the new request.
