# The simulator and the explorer

## Problem

Ten thousand fault scenarios of about 35 s take four days on real processes. The budget was 10 minutes on
16 cores, which is one CPU second for simulating and checking a scenario.

## Decisions

- **Windows, not one event queue.** No station can affect another within the channel delay, so each process
  runs alone for up to 100 ms. That needs no heap over stations, and large scenarios run in parallel with
  identical results. A global queue was not built, so there is no figure for it.
- **Recorded clips.** Encoding one sender's video costs about 0.3 CPU seconds per second, ten times the budget of
  a scenario. Clips are recorded once per process, by the same code for `simulate` and `explore`, so that a failure
  replays exactly. The price: a keyframe request skips ahead, and an encoder's backlog does not carry over a `set_screen`.
- **Encryption and repair stay real.** A scenario takes about 1 CPU second on a busy machine. The profile is flat: 12% GF(256)
  arithmetic, 10% copying, 10% allocation, 7% decryption and 4% the simulator's loop. Skipping decryption would
  gain 7% and hide the handling of corrupt packets.

## What the explorer found

| Failure | Rate when found | Cause |
|---|---|---|
| `screen_freshness`, film | 8 of 200 | A fade destroyed one chain, and the next keyframe had too little repair. |
| `audio_playout`, up to 2 ms late | 7 of 200 | The sender's clock was estimated from one to three packets. |
| `audio_playout`, again | 26 of 520 | With 10 ms of jitter, a full slot has a higher minimum delay than the sparse claims from which the sender measured it. |
| `single_sender` | 1 of 520 | A suspended holder played its rival's audio while it still named itself. The first diagnosis, buffered frames of a released grant, came from reading the code and was wrong; the station's log gave the cause. |
| `screen_freshness`, scroll | 2 of about 11,000 | See below. |
| `state_sync`, source list | 43 of 200 | The checker expected a screen that was switched off. |
| `agreement`, presenter | 1 of 3,000 | The checker took a description of the slot for one of the presenter role. |
| `state_sync`, transient values | 3 of 4,500 | The simulator gave two steps of a station the same time, so a value that was sent had no duration in the evidence. |
| `coverage` | 3 of 1,500 | Faults and fades excused every `late_join` sample. |

The `coverage` failures were scenarios too small to judge. The generator gained two restarting receivers, and
then, since two seeds still failed, 20 s more with a new speaker in small storm scenarios. Both changes only add
to what a seed played before, and a second reader confirmed that. The restarting receivers exposed the `agreement` case.

## Scrolling in a small slot

Both rare failures had `scroll`, a 3,750 kbit/s slot, 5% loss and 5% corruption, which is not an outage. Both seeds
passed on later code by chance. A scenario with only that combination (12 stations for 60 s in rain, a 300 ms delay,
three senders that scroll and one film) shows the real rate:

| Captures per scroll keyframe | Failures in 40 seeds | Four scrolling senders in rain, one seed: delay p99 | PSNR |
|---|---|---|---|
| 10 | 14 | 967 ms | 40.0 dB |
| 7 | 1 | 1,103 ms | 40.2 dB |
| 5 | 4 | 1,136 ms | 38.5 dB |

No length removes the failure. Without corruption, a slightly earlier version with 10 captures failed 0 of 40, against 6 of 40 with it.
