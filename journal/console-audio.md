# Audio in the browser console

## Problem

The station hands each frame over up to 25 ms before its 400 ms deadline. The console may add 40 ms of buffer and must drop
late audio. A FIFO in front of the sound system does neither: every stall of the page lengthens it for good.

## Design

- Each speaker's audio has its own WebSocket, read in a worker, so neither a keyframe nor the main thread delays it.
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
