# Studio input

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
place of 6, and a slide 88 in place of 53. The figures in `docs/performance.md` were taken under that load, and miss both targets: 615 ms and 2.8%.

Those times include the outside encoder. Judging seed 1425 as if each picture had been handed over 12 ms later, which is that encoder's
least delay, lowers its video loss from 2.72% to 2.13%. The station repairs up to a deadline that counts from the end of decoding, so some
frames arrive just too late. Stamping a picture with the arrival of its last packet would move that deadline by 9 ms, and has not been tried.
