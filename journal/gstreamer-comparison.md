# Comparing with GStreamer

Earlier GStreamer figures used other clips and left out encoding. `benchmarks/compare` runs both systems
in real time on the same ones. These are three runs of `benchmarks/compare --seeds 51`, with 40 stations for 180 s.

| System | Run | Screen p99 ms | p50 ms | Video loss % | Audio loss % | Lateness p99 ms | Used |
|---|--:|--:|--:|--:|--:|--:|---|
| Lectern | 1 | 477 | 316 | 1.97 | 1.33 | | |
| Lectern | 2 | 475 | 315 | 2.05 | 1.33 | | |
| Lectern | 3 | 475 | 315 | 1.87 | 1.32 | | Yes |
| RaptorQ balanced | 1 | 2,805 | 684 | 5.59 | 1.52 | 6.7 | No: base time bug |
| RaptorQ balanced | 2 | 2,588 | 593 | 5.59 | 1.66 | 7.9 | |
| RaptorQ balanced | 3 | 2,583 | 584 | 5.56 | 1.43 | 1.9 | Yes |
| RaptorQ screen first | 1 | 2,688 | 683 | 74.22 | 1.78 | 22.2 | No: base time bug |
| RaptorQ screen first | 2 | 892 | 489 | 70.70 | 1.77 | 9.9 | |
| RaptorQ screen first | 3 | 884 | 484 | 73.36 | 1.43 | 2.7 | Yes |
| SMPTE 2022-1 | 1 | 1,137 | 510 | 7.99 | 1.54 | 7.5 | |
| SMPTE 2022-1 | 2 | never | 79,536 | 99.04 | 57.00 | 547 | No: host overloaded |
| SMPTE 2022-1 | 3 | 1,229 | 515 | 8.45 | 1.57 | 8.6 | Yes |

Screen PSNR was 40.5 dB for Lectern and 41.3 for GStreamer; video PSNR was 41.8 and 39.5.
Run 3 was on `86f3344`.

## What to trust

- In runs 1 and 2 the host was shared, and every set-up exceeded the benchmark's 5 ms limit on delivery lateness. In run 3
  it was idle, and only SMPTE did. Lateness inflated the audio loss. We guessed that it also caused the video loss of
  "screen first", but run 3 has as much.
- On the clips that they were tuned for, the three set-ups had a slide p99 of 1,182, 772 and 1,091 ms. Two
  are reproduced to within 140 ms. "Balanced" is not: here over 1% of its slides wait for the next keyframe,
  2 s later. We did not find out why, so quote 884 and 1,137 ms as GStreamer's best.

## Mistakes

- Sender pipelines started before the first capture, so `raptorqenc` found every repair packet already
  due and did not spread it. The SMPTE encoder schedules nothing by the clock.
- At first one thread delivered to every receiver pipeline. Each stream now has its own.
- With outside encoders and two senders, three set-ups at once delivered packets 19 to 41 ms late, and lost 14% to 80% of the video. That run was
  discarded. One sender and one set-up at a time still left two of them over 5 ms.

## Real clips

On `9735f76`, each of the four clips ran once with one sender for 45 s, because more senders had overloaded the host. Lectern's p99 was 549 to 616 ms with 1.0% to 1.7% of video loss.
GStreamer's fastest set-up took 802 to 1,776 ms and lost 52% to 98% of the video; "balanced" took 888 to 1,961 ms and lost 6% to 8%. [Performance](../docs/performance.md#against-gstreamer) lists every run.

This compares AV1 with x264 as well as the transports. All three set-ups took over 1.7 s on the code editor, and we did not find out why.
The plot in the manual is now of seed 82031, without the points that lie on nearly straight segments.
