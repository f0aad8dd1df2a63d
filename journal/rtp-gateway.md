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
output stays identical to its input. The cost is 6 Mbit/s per static screen on the local network. A
receiver of four senders with an RTP output took 5.2 to 5.8% of a core, against 1.8 to 2.4% without one
(both before batched reads). UDP segmentation offload would cut that, and was not tried: captures on the
station would show oversized datagrams that no longer parse as RTP.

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
