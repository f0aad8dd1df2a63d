# Input tracks

## The problem

One ffmpeg process received and decoded a whole source. Real use found ten faults, most with one of three causes:

- ffmpeg fixes its streams when it starts. Sound that came later, or from the next encoder, was never heard.
- One process couples its outputs. A file's pictures 5 s apart blocked its sound, and the supervisor took a paused track for a hang and restarted both.
- Timestamps were guessed. The delimiter that released a picture early had to predict the next one's timestamp, so slides at 1 frame/s led their sound by 0.9 s. ffmpeg
  corrected only steps of over 10 s.

## Options

Only the last was built. The others were judged by what they need.

| Option | For | Against |
|---|---|---|
| A helper program linked to libav (`ffmpeg-next`) | Frames with all their properties, and no process start for a new codec | A second binary, bindgen and clang in the build, and a package tied to one release's library versions. libavformat still holds each picture until the next. |
| libav through `dlopen` in a child | One binary | Structure layouts written by hand, which a distribution's upgrade can invalidate |
| GStreamer in a child | Tracks come and go by design, and the ABI is stable | No RTMP listener, and a second media stack to carry to each campus, since exports need ffmpeg |
| Two ffmpeg processes that each get the whole stream | Little code | Neither sees a change of codec, and each corrects steps differently. |
| The station splits the container, with one ffmpeg for each track | Same package, any ffmpeg from 5.1, and arrival times before decoding | Code for MPEG-TS (on `mpeg2ts-reader`) and FLV |

Each track is written again in its own container, so the station needs no table of codecs. For SRT and RTMP, ffmpeg's `data` format relays the bytes, which gives SRT the early release
of pictures that only UDP had. A process without sound can run with `-fflags noparse`, so no delimiter is needed.

## Timestamps and formats of raw frames

| Tried | Result |
|---|---|
| `tee` to `framecrc` and raw video on one pipe | Works, but the checksum costs 1.9 ms a picture at 1920x1080. |
| `framecrc` of a 2x2 corner, on a second pipe | Chosen. |
| The `setts` filter, to pass timestamps that step back | It holds one packet, which a test of the last picture caught. Steps are now removed before the decoder. In a file or a device that ffmpeg reads itself, frames follow each other by their durations after a step back. |

No output format reports a change of size, interlacing or color matrix, so those three still come from `showinfo` in the log.

## Timing

The offset to the station's clock follows the arrival of packets. Following decoded frames, as before, would let one track's starting decoder delay the other.

- **Bursts.** The buffer used to grow at the third late burst, and each earlier one was lost: up to 1.8 s of the first 12 s over SRT. It now grows at the first, and shrinks by resampling.
- **Old packets.** ffmpeg's multiplexer holds the last 0.35 s of sound before a pause until the sound resumes, and a picture encoder holds its reordered frames. One such packet must not delay the stream, so
  the base lateness covers at least two packets of sound or four pictures.
- **A spare process.** On a busy host, loading ffmpeg froze the picture for 113 to 689 ms at a step and cost 0.14 to 0.42 s of sound at a change of codec. With an idle spare, on
  reserved cores, no second lost a tenth of either.
- **The start of a file** was first set by whichever track delivered first. Sound that began at 1.3 s then skipped 1.3 s of pictures, which the seeded test found.

## Delay

A film as MPEG-TS takes 45 ms longer than a raw one, and we hoped to cut that. These are medians from a picture's first datagram to the station's encoder, for 1920x1080 `testsrc2` from x264
(`veryfast`, CRF 16, two slices), in three alternating runs on reserved cores of a busy host.

| Variant | Median, ms |
|---|--:|
| One process (0.3.0) | 13.5, 14.9, 15.8 |
| One process for each track | 13.7, 13.8, 15.5 |
| That, with buffered writes to the pipe | 14.8, 14.8, 15.1 |
| That, without the scaler | 13.5, 13.7, 14.4 |
| That, with one filter thread | 14.3, 14.4, 14.8 |
| That, with malloc keeping freed pictures | 13.5, 13.6, 14.5 |

Nothing exceeds the noise except, perhaps, unbuffered writes, which are kept. The time is H.264 decoding, whose threads are limited by the studio's slices, and the
26 ms of the studio's own encoder ([studio input](studio-input.md#the-deadline-not-the-delay)).

For changing slides of source code, four such runs gave 14.7 to 17.1 ms with one process and 14.9 to 17.5 ms with one for each track. Whole runs of one studio on that host
varied too much to compare: the median screen delay was 382 to 421 ms for 0.3.0 and 359 to 492 ms afterwards, in six pairs.
