# The tests and the demo on 2 cores and on 32

## Problem

`scripts/demo` and `scripts/test` must work on 2 cores, and CI should take about 20 minutes on 32. On 2 cores, five browser test files
failed, and the demo page did not respond to a click for 30 s. CI would have taken about 35 minutes, with every step in sequence.

All figures are single runs on two cores of a 32-core virtual machine whose other cores were busy.

## The demo

Three generated cameras and a Chromium without a GPU share the two cores. The cameras' threads took 38% of them.

| Cameras | Frames drawn per second, of those sent | Idle cores |
|---|---|---|
| 1280x720 at 30 frames/s | 59 of 90 | 0.00 |
| 640x360 at 30 frames/s | 87 of 90 | 0.08 |
| 640x360 at 15 frames/s, chosen below 6 cores | 45 of 45 | 0.58 |

The smaller size saved less than expected, because the scene is rendered at full size and scaling it takes a third of the thread's time.

A wrong guess: a tile is about 100 pixels wide, so drawing each camera into a canvas of 320x180 should save most of the page's `drawImage` time.
The page's script time was 0.38 cores before and 0.39 after, probably because the browser converts the whole picture to RGB first. The change was dropped.

## The browser tests

No limit changed. The tests' own work exhausted the cores:

- Polling copied every sample since the start through Playwright's serializer, every 50 ms. It now reads only new samples, and audio levels as JSON.
- The fake camera reallocated its canvas for each frame. With these two changes and a camera of 320x180, the audio test leaves 37% of
  two cores idle, against 11% (then beside a 1,000-station run).
- The film test assumed that a clip of 12 s was still playing after two slow steps. The clip is longer, and the test seeks to its end.
- The hall's audio was up to 35 ms later than a single viewer's, against a limit of 20. A nice value of -10 for the stations passed one run of two,
  because Linux's autogroups divide the CPU between sessions first, and each browser is a session. With a session for each station the audio was 4 ms
  later, but the browsers starved in two runs of three. With the presenter's loudspeaker off as well, four runs of four passed.

The console ignores a click on a button that moved in the last 500 ms. Tests had waits only where someone had seen that race, so every
`clickButton` now waits for a stable position. Retrying an ignored click would be faster, but would hide a guard that drops too much.

## CI

- Lint, the fuzzers, the installation test and the build of the tests run concurrently, in separate target directories.
- Test targets that use only virtual time run concurrently. They are named in `scripts/test`, so that a new target is run alone by default.
- Browser test files run on disjoint sets of ten cores.

Running real-time Rust tests beside simulations or browsers would save about three more minutes. It was not tried, because virtual cores that
share a physical one slow each other, and one late frame fails a fault test.

## Stalls of the host

`wall_clock_steps_interrupt_neither_audio_nor_the_grant` lost audio in two of about four CI runs. Audio leaves a station 35 ms before its deadline, so a longer
stall of one virtual core loses frames, and a probe on that host saw stalls of 47 and 84 ms. We suspected the shim's file reads, and then the tests beside it.
On another day, with almost no steal, it passed 119 of 119 runs, with no output gap over 25 ms: 40 idle, 19 beside the other tests, 30 beside
`fsync` of 3 GB files, and 30 beside 100 runnable compiler processes. Neither guess was confirmed.

The next CI run lost one frame. `vmstat` showed no steal just before that test target, and 10% to 18% in the five seconds that the test measures: it starts with the first
tests, whose stations all win their slots and start their encoders in the same second. Two more runs of the target, with 18 copies of the test, lost nothing.
We made the test reserve every core, and it passed the next CI run. We undid that, because it removed the background load under which the test had failed. It can still fail.

An independent review found it as strict about steps, but objected that isolation hides losses that need both a step and a delay. That was right. These are the frames lost
in three pauses of one station, two runs each. A gap at the receiver's first pause falls before the measured frames.

| Pause | No step | A step in each pause | The same with sockets that keep the true time, as in this test |
|---|--:|--:|--:|
| Sender, 50 ms | 0 | 0 | 0 |
| Sender, 80 ms | 0 | 2 to 3 | 3 to 4 |
| Sender, 90 ms | 0 | 5 | 5 to 6 |
| Receiver, 20 ms | 0 | 0 | 1 |
| Receiver, 45 ms | 5 | 4 | 5 |

So the test's sockets, whose timestamps stay 10 s off, make a receiver lose a frame in a stall of only 20 ms. That fits its failing where the other tests did not.
A real step costs one or two frames if the sender also stalls for 80 ms, because audio of unknown age is dated at the previous read so that it never plays late.
`steps_in_short_pauses_lose_no_audio` now covers the shorter delays, and a failure prints the times of the gaps and the steps.
