# Transcoding

## Problem

AV1 halves the bits on air, but mixers, ffmpeg 5.1 and many phones need H.264. A station must give it to them within 1.5 cores and
8 Mbit/s for each speaker, 2 dB and 40 ms at the median, and must cost a plain listener nothing.

All times are from a busy host, on which repeated runs differed by up to 20%.

## Structure

The transcoder's state is derived from the stream's reference chain after every picture. A chain that is H.264 or withdrawn drops the
thread with all that it has pending. So a slide never waits for a transcoder and is never overtaken by one, with no generation counter.

The thread has a nice value of 10, below the viewers' pictures, and never locks the driver, because it could be preempted while audio waits for that lock. It leaves its
frames in a list that the driver only tries to lock.

## Decoder

| Option | 10 s of a 1920x1080 film, and of a camera | Verdict |
|---|---|---|
| **libaom** | 4.5 and 2.2 core-s | It is built for the encoder anyway. |
| dav1d 1.0, timed in ffmpeg | 1.3 and 1.1 core-s | It needs Meson, or a shared library whose name differs between Debian releases. |
| rav1d 1.1 | Not built | It offers only `extern "C"` functions, and its error path has `unwrap` calls. A panic there aborts the station. |

dav1d would save about 0.4 core for a speaker with a film, and is the next step if that matters.

## Encoder

Each change alone, on 240 frames of a 1920x1080 film from Lectern's encoder, at 4.5 Mbit/s. Two runs each. PSNR is against the AV1 pictures.

| Change | Wall time per frame, ms | CPU time, ms | PSNR, dB |
|---|---|---|---|
| None: one thread, CABAC | 39.0, 37.9 | 38.9, 37.4 | 45.33 |
| Two slices | 32.3, 27.2 | 43.0, 37.1 | 45.29 |
| Four slices | 26.8, 22.4 | 45.2, 37.9 | 45.23 |
| **CAVLC** | 34.3, 29.1 | 34.3, 29.1 | 44.66 |
| **Two decoder threads** | 31.5, 28.2 | 38.1, 34.3 | 45.33 |

Slices gain most, and are not used. OpenH264 has one thread pool for the process, so the station's own slides would wait behind transcoding.

Loss against the source in dB, for clips that ffmpeg's libaom encoded at 850 kbit/s:

| Setting | Classroom | Talk | Film | Code | Map |
|---|---|---|---|---|---|
| Lowest quantizer 14 | 0.84 | 1.12 | 0.48 | 3.67 | 1.36 |
| Lowest quantizer 18 | 1.34 | 1.64 | 0.49 | 5.39 | 1.51 |
| 14, in OpenH264's screen mode | | | 0.49 | 2.67 | 2.14 |

The code had 53.5 dB before, which no station sends. Screen mode took 35% longer for the film and 52% for the map. The lowest quantizer is 12, in camera mode.

## Skipping

A fade or a join delivers many frames at once. All are decoded, and a frame is encoded only if those behind it would take at most 100 ms.
A fixed backlog of three frames was tried first. It treats a camera frame of 8 ms like a film frame of 35 ms. In one run of each rule in `rain`, the share
of skipped frames went from 2.8% to 0.9% for code beside a camera, and from 19% to 30% for the hardest film, which shared six cores with its sender.

## Wrong guesses

- Extra keyframes every 1.3 s, for players that attach late, seemed cheap on a local network. A panned map lost 2.9 dB with them at 4.4 Mbit/s, and 1.7 dB without
  them at 5. The two changes were not measured apart.
- ffmpeg was expected to use the last `rtpmap` of a stream with two payload types. ffmpeg 9 then decoded AV1 as H.264. It uses the first.
- A page that lags on AV1 asked for H.264 everywhere. On the station's own computer that only adds load.
