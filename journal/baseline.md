# Baseline

The journal calls commit `fcb9c5a` `baseline`. It is the first commit on which both conditions were run and
held: `scenarios/standard-slides.toml` on real processes, and ffmpeg to ffmpeg across the bus with a
late receiver (`tests/station/players.rs`).

Seed 1, on a 32-core AMD EPYC virtual machine that was also compiling:

| Metric | Required | Measured |
|---|--:|--:|
| Violations | 0 | 0 |
| Screen delay p99 | 1,090 ms | 879.5 ms (p50 560.6, max 1,100.3) |
| Screen PSNR, mean and lowest | 40, 38 dB | 42.01, 41.14 dB |
| Video loss | 5.1% | 4.06% |
| Audio loss | 2% | 1.39% (floor 1.21%) |
| Audio and video rate | 62, 1,425 kbit/s | 64.0, 1,471 kbit/s |
| Video PSNR | | 42.34 dB |
| Join p99 | | 986 ms |
| Receiver CPU and memory | | 5.0% of a core, 13.0 MiB |

## What failed first

The run before it had a screen delay p99 of 2,878 ms, 58% video loss and 1,515 violations, at a load
average of 190. Two causes:

- Compilers ran under `SCHED_IDLE`, which was assumed to protect the run. With the kernel's autogroup
  scheduling a policy counts only inside one login group, so the encoders got a ninth of the machine.
  The checker's `host_overload` did not fire, although the senders skipped 45% of their video.
- A station wrote its log on the protocol thread. A busy disk blocked that write for 400 ms between
  the audio deadline check and the RTP output.
