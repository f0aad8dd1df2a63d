# Studio input

[Input tracks](input-tracks.md) later replaced the single ffmpeg process, the delimiter and the timestamps from the log.

## The problem

A studio could only send RTP, which passes bit-exact. Its slides then had a p99 of 1,080 ms and its camera lost 6.5% in rain, because
an outside encoder has no temporal layers, no slide prediction and no keyframe on request. OBS's defaults were refused. Encoding again
at the station fixes all three, if decoding costs little time. The targets were 600 ms and 2%.

## Roofline

| Step | Slide, ms | Camera, ms |
|---|--:|--:|
| Outside x264, until its first packet or last | about 25 | 16 |
| Decoding, pipe and noise filter | about 15 | 9 |
| The station's encoder on four cores | 35 to 50 | 6 |
| Sum | 75 to 90 | 31 |

A slide from inside the station has a p99 of 475 ms with 20 ms of encoding, so the bound is about 540 ms. The camera is harder. Its
deadline leaves 220 ms before the satellite, and a fade lasts 200 ms. Up to 20 ms of delay every frame can be repaired after a fade.
Beyond that the frames at the start of each fade are lost, with those that depend on them. The outside encoder alone takes most of that.

## Where the time went

Temporary log lines timed each picture from the runner's handover, at 30 frames/s with one sender. These are medians in ms.

| Change, by itself | Camera decoded | Still screen decoded |
|---|--:|--:|
| ffmpeg as it is, with slice threads and a short analysis | 92 | 79 |
| A delimiter after each picture (`FrameFlusher`) | 25 | 13 |

- **ffmpeg holds two pictures of a transport stream.** The demuxer waits for the next PES packet, and the parser for the next access
  unit. `-fflags noparse` would remove the second wait, but applies to the sound too, whose frames need the parser. The station therefore owns
  the UDP socket and inserts the next delimiter itself. In those two runs, with different seeds, video loss was 4.7% without it and 1.8% with it.
- **The first version gained only one picture.** The demuxer outputs one PES packet per transport packet, so the delimiter's own packet
  waited. An empty PES start before it fixed that. SRT does not get this gain, because ffmpeg owns that socket. RTMP never had the delay.
- **A backlog passed for jitter.** The buffer was first sized by the range of lateness. The backlog at the start drains over seconds, and
  sound that had arrived by 166 ms (p99) was played at 215. It is now sized by rises of lateness only.
- **Hysteresis** on the offset spares the sound from adjustments, and cost a camera without sound 6 ms. It now applies only with sound.
- **A multiplexing encoder is slow.** One ffmpeg with x264 and AAC sent each picture after 87 ms, against 16 alone, and its sound 26 ms later
  still. That is the studio's delay, so the runner uses one encoder per medium. With one stream, pictures wait for their sound at the
  station. That adds delay but no loss, since the deadline counts from there. Sending them early needs a capture time in the future, which the format forbids.
- **Frame threads and the default 5 s analysis** were never enabled, so they have no figures. `-fflags nobuffer` would discard the first keyframe.

## Other choices

| Question | Chosen | Rejected |
|---|---|---|
| Timestamps and sizes of raw frames | `showinfo` in the log | NUT or Matroska needs a demuxer. Y4M cannot change size, and a fixed canvas would enlarge a small slide. |
| Color matrix and deinterlacing | In the station, by each frame's flags | ffmpeg takes untagged HD for BT.601, and its deinterlacers hold a picture even of a progressive source. |
| Noise on a still slide | Thresholds on the mean and RMS of 8x8 blocks, and one later refinement | Passing every different picture sends the slide again at each outside keyframe. The screen rate stays near 150 kbit/s. |
| A slow camera | Keyframes by time | Repeating pictures was built first. It dropped real pictures after a late one, and failed when groups grew to 48 frames. |
| Which picture a frame shows, in the runner | A number in the pixels, read after the run | The station's own capture times are what is being judged. |

ffmpeg 9 has no `-vsync` and refuses `-autoscale 0`, which 5.1 accepts. The tests of `lectern-ingest` pass on both, except
that SRT and RTMP were run only on 5.1.

## Measuring on a shared host

With two runs at once, and the senders' four cores shared with the outside encoders, p99 was 645 and 666 ms and video loss 3.6% and 3.3%.
The runner now keeps the rest of a run off those cores. Other load still doubled the encoders' times: a camera frame took 14 ms in
place of 6, and a slide 88 in place of 53. Figures taken under that load missed both targets: 615 ms and 2.8%. After the next section's change, an idle host gave 527 ms and 1.80%.

Those times include the outside encoder. Judging seed 1425 as if each picture had been handed over 12 ms later, which is that encoder's
least delay, lowers its video loss from 2.72% to 2.13%. The station repairs up to a deadline that counts from the end of decoding, so some
frames arrive just too late.

## The deadline, not the delay

On cores that ran nothing else, the steps took these medians in ms, counted from the handover:

| | First packet | Decoded | Read from the pipe | Filtered | Encoded |
|---|--:|--:|--:|--:|--:|
| Camera | 16.2 | 22.5 | 23.3 | 23.5 | 29.6 |
| Slide (two samples) | 24.7 | 39.8 | 41.7 | 41.8 | 80 to 92 |
| Film | 26.0 | 34.4 | 36.1 | 36.2 | 46.2 |

We expected to gain from pipe copies and the filter, but they take 1 to 2 ms. The rest is the two encoders and ffmpeg's decoder, whose threads are limited
by the slices that the studio sends. Nothing there was changed.

The larger cost was that the station did not know a picture's age. Fill serves the frame that is about to expire, so with a deadline 24 ms late it spent most of each
frame's turn on one that was already lost. `evaluate`, with the camera's frames 28 ms old when queued, beside slides (24 senders of 8 receivers, 120 s):

| The station's capture time is late by | Arrival margin | Video loss |
|---|--:|--:|
| 24 ms: the end of decoding (12 senders) | 8 ms | 2.41% |
| 15 ms: the arrival of the packets | 8 ms | 2.25% |
| 15 ms | 16 ms | 1.77% |
| 15 ms | 23 ms | 1.78% |
| 0 ms (12 senders) | 8 ms | 1.73% |

A margin of 16 ms for every source cost a camera beside a deck 0.12 points in the simulator. So the capture time of a picture without sound is now the arrival of the newest
datagram, less 10 ms for the studio's encoder. The newest datagram is never older than the picture's own, so no timestamps need matching. Receivers show such a camera
17 ms sooner. A stream with sound is unchanged, because its pictures wait for the sound.

A film of 25 pictures a second in a stream of 30 has five repeated ones. They differ from their predecessors by a mean squared error of 0.1 to 0.4, and were
encoded again. They are now dropped. That gain was not measured by itself.

**Tried and not kept: fill for video alone after a slide.** Each row applies from 400 ms after a screen frame. Generated slides, as above:

| Variant | Video loss, % | Join p99, ms |
|---|--:|--:|
| None | 1.50 | 894 |
| Every other fill packet, until 1 s | 1.34 | 919 |
| That, also between the packets of a sharp keyframe | 1.31 | 1,125 |
| The last `n + 1` packets before each frame's deadline, until 1 s, also between those packets | 1.19 | 1,422 |

Each gain is paid for by stations that join.

## RTP against release 0.2.0

The runner of 0.2.0 feeds no outside encoder, so both releases' `evaluate` played the x264 frame sizes of one real run (40 senders, seeds from 8401).
Video loss was 7.65% against 7.62% for 0.2.0, and screen delay p99 643 against 640 ms.
