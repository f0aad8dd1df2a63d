# The RTP gateway

## Input that does not fit: refuse, do not re-encode

x264's defaults (a keyframe every 250 frames, B-frames, no rate cap) make a reference chain that a late
joiner cannot get in 3 s.

| Option | Result |
|---|---|
| Decode and encode again | Not built. It adds a decoder's and an encoder's delay and a generation of loss, and the switch happens seconds into a stream that began bit-exact. |
| Drop the frames beyond the limit | Not built. Receivers would see 2 s of motion and 6 s of freeze in a loop: a silent breach. |
| Refuse, withdraw the source, name the setting | Chosen. With ffmpeg's defaults the refusal comes 2.2 s after the first frame. |

The first plan refused B-frames too. That was wrong: `ffmpeg -c:v libx264 -g 30 -b:v 1500k` has B-frames,
fits the rates and has a keyframe every second, so the interface promises it bit-exact. Frames travel in
decoding order, and `nal_ref_idc` gives their dependencies, so they needed no code; only the output
timeline had to accept timestamps that step backwards.

## A static slide and a player that attaches late

A static screen is one keyframe, output once, and RTP has no way to ask for it again. The output repeats
it. Time until ffmpeg 5.1 decodes its first picture (one run each, on a busy 32-core host):

| Repetition | Default options | `-analyzeduration 500k -flags low_delay` |
|---|---|---|
| every 200 ms | 5.4 s | 0.7 s |
| every 100 ms (chosen) | 3.3 s | 0.7 s |

ffmpeg counts frames, not time, while it probes the frame rate and fills its decoder threads. Repeating a
longer chain would show old pictures again, so only a lone keyframe is repeated, and the screen encoder
ends every burst of motion with one. A source with more than one frame in 2.5 s gets no repetitions, so its
output stays identical to its input. Repetitions alternate between two values of `idr_pic_id` above 4,094, so the next
real keyframe differs from both. The new code is longer by whole bytes, so CABAC data needs no re-alignment. The cost is 6 Mbit/s per static screen on the local network. A
receiver of four senders with an RTP output took 5.2 to 5.8% of a core, against 1.8 to 2.4% without one
(both before batched reads). UDP segmentation offload would cut that, and was not tried: captures on the
station would show oversized datagrams that no longer parse as RTP.

## One source per port

Version 0.2.0 followed whichever SSRC sent last. One stray packet a second cost a fifth of the video or more, three
encoders cancelled each other, and AAC was diagnosed but broadcast.

| Option | Result |
|---|---|
| The probation of RFC 3550 A.1 alone: two consecutive sequence numbers | Not built. AAC, H.265 and a retransmission stream all pass it, and a slide in one packet does not. |
| A whole pipeline per candidate (SSRC, payload type, sequence range), selected when it has valid frames | Chosen. Parameter sets belong to their encoder, a same-SSRC restart is just another candidate, and a candidate's stored chain makes a restart lose no frame. |

Opus framing proves little: an AAC payload begins with a zero byte, which is a valid 10 ms Opus packet. The test is
whether the declared durations match the timestamps or the arrival rate. With ffmpeg 5.1 and GStreamer,
all 14 runs with another codec on an audio port sent nothing. Two wrong guesses showed on video ports: VP9 and AAC headers
parse as filler or reserved NAL units, so they were not named until a stream without slices became a fault; and
any `-flags NAME` without `+` switches off ffmpeg's closed GOP, so the message names `+cgop`.

Open GOPs and intra refresh stay refused. A recovery point could stand in for a keyframe, but the pictures after it
reference earlier ones, so a late joiner's output would not be whole.

## The end of a frame

| Option | Wait at 25 frames/s | Marker after each slice |
|---|---|---|
| Trust the marker (0.2.0) | 0 | 5 of 150 frames, all partial |
| Wait for the next timestamp | 40 ms, and for ever after a last slide | whole |
| Trust an indication that has been right so far: the marker, else the offset of the last slice (chosen) | 0 from the third frame, unless markers are wrong and slices vary | 150 of 150 |

That rule had two holes, which the [independent check](independent-check.md#rtp-and-matroska-against-their-specifications) closed.
Frames of one slice prove nothing about either indication, so they now wait for a second slice: 3 ms, or 40 ms while no slice has
exceeded a packet. Waiting 40 ms always would delay every hardware encoder by a frame. And a keyframe that silence ends is decoded.
Never releasing it would hide the only slide of an encoder without markers, and the SPS tells the picture's size but not a slice's.

## The audio timeline

ffmpeg decodes a file's AAC in blocks of 23 ms, so its 10 ms Opus packets leave in bursts. Capture times are now the
lower envelope of the arrivals. The upper envelope would cost no repair time, but would play the early packets more
than 400 ms after their arrival. The envelope is at most 65 ms before an arrival, or half the playout margin if
that is less. With the documented ffmpeg command on an overloaded host, about 80% of the packets on the RTP
output are within 2 ms of their 10 ms interval, against 2% before. In the console, 190 clicks in 10 s became 0.

A stall with contiguous timestamps looks like a delay until the backlog fails to arrive. Inserting the gap at once
would leave audio late after every delay that is caught up, and a timeline cannot step back. So the gap is inserted
once a lag of 80 ms has not fallen for 200 ms. Three seconds after a stall of 800 ms, recorded audio was 740 ms
early; now it is 0 ms early.

## Smaller findings

- An SDP file that lists a stream with no data delays ffmpeg by its 5 s analysis timeout (5.4 s against
  1.5 s), so the file lists only the holder's sources.
- ffmpeg re-derives presentation times from every sender report. The reports therefore follow the capture
  times by at most 2% of the elapsed time. At a player's first report, audio still steps once (36 ms was
  seen), and ffmpeg prints a warning.
- ffmpeg 5.1 stops sending video after one loop when `-stream_loop` is combined with a bitstream filter.
  It looked like a station fault in the first test run.
- A screen's chain that arrived before the grant is replayed at the grant. The first version also replayed
  it when a suspended grant resumed, which would have shown older pictures again.

## Timestamps without a clock

GStreamer gives every packet of a raw H.264 stream one timestamp. Receivers spliced each frame at least 20 ms after the last, so 10 s at 60 frames/s were recorded as 12.
A shorter splice would have mended only upgraded receivers, and not a stream that assumes a wrong frame rate. The sender therefore replaces such timestamps with arrival
times. It judges the rate over three windows of a second, because a stall with its backlog distorts two in one direction.

The seeded test of input tracks found that a restarted encoder lost 0.7 s of sound if its predecessor had paused earlier: the pause was remembered as its packet interval.
Only a screen's pauses, or two in a row, now count.
