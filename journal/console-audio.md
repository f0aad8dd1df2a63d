# Audio in the browser console

## Problem

The station hands each frame over up to 25 ms before its 400 ms deadline. The console may add 40 ms of buffer and must drop
late audio. A FIFO in front of the sound system does neither: every stall of the page lengthens it for good.

## Design

- Audio has its own WebSocket, read in a worker, so neither a keyframe nor the main thread delays it.
- The worker converts capture time to an absolute output position, with two minimum filters (station clock to worker clock,
  worker clock to rendered samples). The worklet holds rings indexed by position, so late samples have nowhere to queue.
- Consecutive frames stay contiguous, and drift is absorbed one sample per frame. In virtual time, two hours at 200 ppm in
  either direction have no discontinuity over one sample.
- Loss is concealed by feeding the decoder a packet that holds only its table-of-contents byte.
- The sending station maps browser timestamps to the lower envelope of their arrival times. Receivers play at a fixed delay
  after capture, so arrival jitter at the sender would otherwise become gaps everywhere.

The FIFO and a main-thread design were rejected by reasoning and not built, so no change has a gain measured by itself.

## Measurements

`tests/browser/audio.test.js`: a gated tone through Chromium's fake microphone, two headless browsers, rain, seven tones a run.

| Host | Microphone block to mixer output, per tone (ms) | Buffer, median and maximum (ms) | Camera to canvas (ms) | Tone audible |
|---|---|---|---|---|
| 32 cores, busy | 503, 430, 430, 430, 430, 429, 434 | 25, 26 | 448 | 98.9% |
| 32 cores, busy | 430, 430, 430, 431, 431, 430, 434 | 24, 25 | 458 | 98.8% |
| Pinned to 2 cores | 431, 430, 429, 430, 430, 430, 436 | 22, 26 | 463 | 97.7% |

A tone whose start is lost reads as late, which probably explains the 503. Mouth to ear is 470 ms: 430, plus the 10 ms
microphone block, plus the 30 ms of output latency that Chromium reports. Speech processing was off, because it removes the
tone, and no real sound hardware was measured.

The price of the small buffer shows on an overloaded host. On a clear channel 0.0% of frames were concealed at a load average
near 22 on 32 cores, also while the same browser shared a 1080p screen, and 8.5 to 20% at a load average near 90.

## Sources that send in bursts

The ffmpeg command of `docs/rtp.md` gave 151 blocks with a click in 6 s on a clear channel (`tests/browser/encoders.test.js`).
ffmpeg decodes one AAC frame of 23 ms and sends two or three Opus packets at once, so they share a capture time. The first
timeline allowed no frame to play more than 3 ms after its own deadline, and re-anchored in every burst. Only generated audio
and a browser's microphone had been tried, and both are evenly paced.

| Option | Result |
|---|---|
| Spread the capture times at the sender | Needed, and done for the RTP output's sake. But every millisecond of back-dating is taken from the 130 ms left for repair, so it cannot cover AAC at 8 kHz, whose bursts are 128 ms long. |
| A fixed, larger buffer | Not built: it delays every source for the sake of a few. |
| Choose the delay from the latest frame of the last second | Chosen. With no change at the sender: 0 clicks at 44.1, 16 and 8 kHz. An evenly paced source plays as before (432 ms against 430). |

The first frame of a burst still plays by its deadline, and the others follow it at their natural pace. Only the sender's pacing
can lengthen the delay: a frame that is late on the local network is dropped, as before.

Two more changes came with it, whose gains were not measured separately. The position comes from the sample counts, and a timestamp
matters only if it steps by whole frames, so jitter in timestamps cannot cut the sound. And the delay changes by resampling a frame
by up to 1%, where it used to repeat or drop one sample: that step is 13% of the amplitude of a 1 kHz tone.

## A picture that stays in the decoder

An SPS that permits reordering, which is x264's default, makes a decoder keep the newest pictures until more arrive. For a single
slide none does. Rewriting the SPS would show real B-frames out of order. So the player flushes the decoder after 250 ms
without a frame. WebCodecs then demands a keyframe, so the player keeps the reference chain and decodes it again if the stream goes on.
