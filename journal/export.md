# Export

## Problem

A seminar is recorded as overlapping files with one voice each. One MP4 must be made in a fifth of its length on four
cores, which is 8 core-seconds for 10 s of video, from files that have gaps, change size and may be damaged.

## Structure

Only the chosen one was built.

| Option | Verdict |
|---|---|
| One ffmpeg filter graph | A change of picture size rebuilds the graph, and hundreds of turns are hundreds of open decoders. |
| Compose raw frames in Rust | 3 MB a frame cross two pipes, and labels in every script need a text shaper. |
| **Segments of one layout, one single-threaded ffmpeg each, joined without re-encoding** | Each graph is static, the cores stay busy, and libass draws the text, the pointer and the focus areas. |

The recorder's crate indexes the files and copies each segment's frames into a small clip. ffmpeg would read a file without
Cues from its start for every segment, and it skips the events.

Voices are mixed in Rust. ffmpeg's `aresample` fills a gap only once the error passes a threshold, so the silence would
land in the wrong position. An empty Opus packet for each lost one makes libopus conceal where the loss was.

## Speed

The first version ran at 30 frames/s. For 61 s with up to three 720p cameras it used 50 core-seconds with slides and 72 with a
moving screen, against a budget of 49. Each option below was then tried alone on 10 s with four cameras, on a busy
host, so differences under 10% are noise.

| Change | Slides, core-s | Motion, core-s | Slides, kbit/s |
|---|---|---|---|
| None: `superfast`, 30 frames/s | 7.6 | 10.5 | 1,461 |
| `pad` instead of an overlay on a background | 8.5 | 10.2 | 1,431 |
| Bilinear scaling | 7.2 | 9.5 | 1,254 |
| `fast_bilinear` for cameras | 7.8 | 9.8 | 2,119 |
| No loop filter in camera decoders | 7.6 | 11.3 | 1,499 |
| Skip cameras' non-reference frames | 6.7 | 10.0 | 1,147 |
| `ultrafast` | 6.0 | 8.7 | 3,322 |
| 15 frames/s, still scaling every input frame | 7.1 | 8.1 | 1,179 |

No single change was enough, and `ultrafast` doubles a file that will be sent over the satellite. The default is 15
frames/s, with bilinear cameras, without the skip frames of a static screen, and with frames that are never shown dropped
before the scaler: 32 to 36 core-seconds with slides, and 40 with motion. The screen has 10 frames/s on air, so only cameras and films lose. For 30
frames/s, set `FRAMES_PER_SECOND` in `video.rs` to 30.

With four cameras and a moving screen, 90 s still took 21 to 23 s on a host with more runnable processes than cores, and
slides 15 to 17 s. Three more changes were made. Decoding 30 s of one camera took 1.60 s, 1.24 s without its non-reference
frames, and 0.99 s without the loop filter too, which a tile of 360 pixels does not show. Long segments now start first. The
result was 14 to 16 s and 10 to 11 s, but the host's load had halved, so only part of that is the changes' gain. x264
without adaptive quantization, partitions and subpixel search saved 15% of its time for 37% more bytes, and was rejected. A later run of the final
code, with other processes competing for its four cores, took 20.3 s and 15.5 s.

## Chapters

The recorded scenes give exact chapters. An RTP screen and a file of 0.2.0 have none, and their keyframes say nothing,
since a static slide is refreshed and repeated. There a slide is a 128x72 thumbnail that stays still for 0.6 s and differs
from the previous one. It found 7 of 7 generated slides in a recording of 0.2.0, and none in a moving screen.

## Wrong guesses

- The Matroska library's block parser was expected to reject a short block. It panics, which fuzzing found in seconds.
- x264 was expected to dominate. It was 30% of the time; decoding, scaling and overlaying were half.
- Halving the output rate was expected to halve the time. It gained little until unused frames were dropped before the scaler.
