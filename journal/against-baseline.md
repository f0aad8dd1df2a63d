# Alternating runs against the baseline

`baseline` (`fcb9c5a`) and `3e6f240` ran alternately, five times each, on an otherwise idle 32-core AMD EPYC
virtual machine. Each round ran both scenarios at once, so 300 real stations shared the host:

```
target/release/lectern run scenarios/standard-slides.toml --seed N --output DIR
target/release/lectern run scenarios/standard-motion.toml --seed N --output DIR
```

Every run is listed and none was repeated. All ten runs of `3e6f240` met every target, with no violation.

## standard-slides

| Commit | Seed | Violations | Screen p50, p99, max (ms) | Screen PSNR mean, min (dB) | Video loss (%) | Video PSNR (dB) | Audio loss, floor (%) | Join p99 (ms) | Video, screen (kbit/s) | Station CPU (%) |
|---|--:|--:|---|---|--:|--:|---|--:|---|--:|
| Target | | 0 | p99 680 | 40, 38 | 2.5 | -0.5 | 1.10 times | 900 | video 1,425 | |
| `baseline` | 101 | 0 | 569, 843, 1,104 | 41.94, 41.03 | 4.39 | 42.22 | 1.392, 1.210 | 1,129 | 1,471, 117 | 3.65 |
| `baseline` | 102 | 0 | 553, 845, 1,146 | 41.95, 41.08 | 4.29 | 42.31 | 1.377, 1.205 | 982 | 1,471, 116 | 3.52 |
| `baseline` | 103 | 0 | 553, 842, 1,110 | 41.99, 40.96 | 4.30 | 42.19 | 1.496, 1.303 | 1,215 | 1,471, 115 | 3.52 |
| `baseline` | 104 | 0 | 557, 908, 1,196 | 42.00, 41.12 | 3.95 | 42.28 | 1.211, 1.050 | 1,336 | 1,471, 116 | 3.61 |
| `baseline` | 105 | 0 | 572, 889, 1,213 | 41.96, 41.15 | 4.57 | 42.33 | 1.387, 1.207 | 1,222 | 1,471, 115 | 3.73 |
| `3e6f240` | 101 | 0 | 319, 482, 738 | 40.41, 39.64 | 1.91 | 41.80 | 1.289, 1.210 | 790 | 1,437, 114 | 1.46 |
| `3e6f240` | 102 | 0 | 319, 484, 737 | 40.36, 39.75 | 1.86 | 41.93 | 1.278, 1.204 | 681 | 1,437, 113 | 1.46 |
| `3e6f240` | 103 | 0 | 316, 470, 717 | 40.47, 39.71 | 1.98 | 41.77 | 1.377, 1.303 | 864 | 1,437, 112 | 1.43 |
| `3e6f240` | 104 | 0 | 319, 477, 635 | 40.44, 39.74 | 1.59 | 41.88 | 1.126, 1.050 | 661 | 1,437, 114 | 1.37 |
| `3e6f240` | 105 | 0 | 319, 487, 703 | 40.41, 39.62 | 1.83 | 41.92 | 1.290, 1.207 | 853 | 1,437, 112 | 1.41 |

## standard-motion

All of the baseline's violations are of `screen_freshness`.

| Commit | Seed | Violations | Screen p50, p99, max (ms) | Screen PSNR mean, min (dB) | Video loss (%) | Video PSNR (dB) | Audio loss, floor (%) | Join p99 (ms) | Video, screen (kbit/s) | Station CPU (%) |
|---|--:|--:|---|---|--:|--:|---|--:|---|--:|
| Target | | 0 | p99 1,100 | | 5 | -0.5 | | 2,000 | 1,425, 1,900 | |
| `baseline` | 101 | 1,483 | 611, 1,969, 4,873 | 40.82, 39.51 | 10.28 | 42.22 | 1.390, 1.210 | 1,897 | 1,471, 1,958 | 4.11 |
| `baseline` | 102 | 1,221 | 602, 1,900, 4,661 | 40.81, 39.58 | 10.02 | 42.31 | 1.384, 1.204 | 1,756 | 1,471, 1,963 | 4.02 |
| `baseline` | 103 | 1,321 | 603, 1,984, 5,009 | 40.83, 39.57 | 10.48 | 42.19 | 1.496, 1.304 | 1,856 | 1,471, 1,963 | 3.99 |
| `baseline` | 104 | 1,257 | 599, 1,892, 4,335 | 40.87, 39.57 | 9.46 | 42.28 | 1.210, 1.050 | 1,723 | 1,471, 1,963 | 4.06 |
| `baseline` | 105 | 1,322 | 611, 1,908, 6,423 | 40.86, 39.55 | 10.79 | 42.33 | 1.389, 1.207 | 1,822 | 1,471, 1,961 | 4.16 |
| `3e6f240` | 101 | 0 | 438, 1,010, 2,242 | 39.62, 38.14 | 4.53 | 41.80 | 1.293, 1.209 | 1,194 | 1,437, 1,920 | 1.48 |
| `3e6f240` | 102 | 0 | 440, 1,007, 2,052 | 39.65, 38.15 | 4.40 | 41.93 | 1.275, 1.205 | 1,132 | 1,437, 1,920 | 1.43 |
| `3e6f240` | 103 | 0 | 437, 1,013, 2,247 | 39.62, 38.16 | 4.63 | 41.77 | 1.375, 1.303 | 1,179 | 1,437, 1,921 | 1.45 |
| `3e6f240` | 104 | 0 | 438, 1,004, 2,558 | 39.63, 38.23 | 3.91 | 41.88 | 1.121, 1.050 | 896 | 1,437, 1,921 | 1.33 |
| `3e6f240` | 105 | 0 | 439, 1,040, 2,354 | 39.65, 38.12 | 4.32 | 41.92 | 1.283, 1.207 | 1,169 | 1,437, 1,920 | 1.45 |

In all twenty runs audio was 64.0 kbit/s, and control averaged 1.05% to 1.06% of the channel.

## Costs and limits

- The gains cost picture quality: 1.5 dB on a slide's first frame, 1.2 dB on film and 0.4 dB on video.
- The baseline used about 23 cores and `3e6f240` about 15, so running two scenarios at once burdened the
  baseline more. Its first round also waited 236 CPU-seconds for the physical host. Its slide figures are near
  those of its single run in [baseline.md](baseline.md), except join p99, which was 986 ms there.
- Each commit was judged by its own checker.
- The packet-level tool of [repair-scheduling.md](repair-scheduling.md) also used the seed numbers 101 to
  105, with other frame timing and 7 stations instead of 150.
