# Alternating runs against the baseline

Two full comparisons, of `3e6f240` and `a184f4d`, and a shorter one of `90f3be0` made between them.

## First comparison: `3e6f240`

`baseline` (`fcb9c5a`) and `3e6f240` ran alternately, five times each, on an otherwise idle 32-core AMD EPYC
virtual machine. Each round ran both scenarios at once, so 300 real stations shared the host:

```
target/release/lectern run scenarios/standard-slides.toml --seed N --output DIR
target/release/lectern run scenarios/standard-motion.toml --seed N --output DIR
```

Every run is listed and none was repeated. All ten runs of `3e6f240` met every target, with no violation.

### standard-slides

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

### standard-motion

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

### Costs and limits

- The gains cost picture quality: 1.5 dB on a slide's first frame, 1.2 dB on film and 0.4 dB on video.
- The baseline used about 23 cores and `3e6f240` about 15, so running two scenarios at once burdened the
  baseline more. Its first round also waited 236 CPU-seconds for the physical host. Its slide figures are near
  those of its single run in [baseline.md](baseline.md), except join p99, which was 986 ms there.
- Each commit was judged by its own checker.
- The packet-level tool of [repair-scheduling.md](repair-scheduling.md) also used the seed numbers 101 to
  105, with other frame timing and 7 stations instead of 150.

## `90f3be0` on a busy host

Three runs of each scenario, with seeds 201 to 203.

| Scenario | Metric | `90f3be0` | `baseline` | Target |
|---|---|---|---|---|
| Slides | Screen delay p99 (ms) | 489, 511, 496 | 914, 916, 936 | 680: met |
| Slides | Audio loss (times the floor) | 1.13 to 1.14 | | 1.10: **missed** |
| Slides | Join p99 (ms) | 939, 840, 727 | | 900: **missed once** |
| Motion | Screen delay p99 (ms) | 1,045, 1,060, 1,027 | | 1,100: met |
| `scroll` | Screen delay p99 (ms) | 1,107, 1,043, 1,052 | 1,236, 1,249, 1,256 | |
| `scroll` | Video loss (%) | 5.21, 5.80, 5.03 | 12.4, 9.9, 10.0 | |

`75466ab` later addressed audio dropped on busy hosts.

## Second comparison: `a184f4d`

`baseline` and `a184f4d` ran alternately, five times each, with the commands of the first comparison and both
scenarios at once, on a 32-core AMD EPYC virtual machine that ran nothing else. Every run is listed and none was
repeated.

**`a184f4d` missed one target in one run:** on slides with seed 301, audio loss was 1.15 times the floor against
a target of 1.10. The other four seeds gave 1.06 to 1.08. It met every other target in all ten runs, with no
violation.

During that run the hypervisor withheld up to 19% of the CPU time, and the motion run beside it, which has no
audio target, lost 1.13 times the floor. No other run of `a184f4d` warned of withheld CPU time. `a184f4d`
includes `75466ab`, so that change does not keep audio loss within the target on every busy host.

### standard-slides

The baseline's two violations are of `audio_playout`.

| Commit | Seed | Violations | Screen p50, p99, max (ms) | Screen PSNR mean, min (dB) | Video loss (%) | Video PSNR (dB) | Audio loss, floor (%) | Join p99 (ms) | Video, screen (kbit/s) | Station CPU (%) |
|---|--:|--:|---|---|--:|--:|---|--:|---|--:|
| Target | | 0 | p99 680 | 40, 38 | 2.5 | -0.5 | 1.10 times | 900 | video 1,425 | |
| `baseline` | 301 | 0 | 590, 883, 1,283 | 42.01, 40.80 | 5.72 | 42.36 | 1.45, 1.26 | 1,342 | 1,466, 116 | 3.27 |
| `baseline` | 302 | 0 | 574, 860, 1,112 | 42.00, 41.28 | 4.48 | 42.34 | 1.44, 1.25 | 1,019 | 1,471, 115 | 3.61 |
| `baseline` | 303 | 0 | 563, 852, 1,207 | 41.98, 40.98 | 4.25 | 42.18 | 1.39, 1.21 | 1,335 | 1,471, 118 | 3.72 |
| `baseline` | 304 | 2 | 561, 839, 1,260 | 41.97, 41.22 | 4.88 | 42.33 | 1.42, 1.20 | 1,094 | 1,469, 116 | 3.49 |
| `baseline` | 305 | 0 | 562, 846, 1,110 | 41.97, 41.26 | 4.41 | 42.38 | 1.34, 1.17 | 1,017 | 1,471, 115 | 3.53 |
| `a184f4d` | 301 | 0 | 323, 486, 664 | 40.49, 39.70 | 1.92 | 42.00 | 1.45, 1.26 | 776 | 1,437, 114 | 1.60 |
| `a184f4d` | 302 | 0 | 318, 489, 705 | 40.45, 39.61 | 1.83 | 41.94 | 1.32, 1.25 | 631 | 1,437, 112 | 1.46 |
| `a184f4d` | 303 | 0 | 319, 526, 739 | 40.41, 39.64 | 1.95 | 41.77 | 1.29, 1.21 | 762 | 1,437, 115 | 1.47 |
| `a184f4d` | 304 | 0 | 319, 480, 811 | 40.43, 39.65 | 1.79 | 41.92 | 1.29, 1.20 | 715 | 1,437, 113 | 1.44 |
| `a184f4d` | 305 | 0 | 319, 474, 677 | 40.41, 39.79 | 1.87 | 42.00 | 1.25, 1.17 | 827 | 1,437, 113 | 1.43 |

### standard-motion

The baseline's violations are of `screen_freshness`, except two of `audio_playout` with seed 301 and three of
`late_join` with seed 304.

| Commit | Seed | Violations | Screen p50, p99, max (ms) | Screen PSNR mean, min (dB) | Video loss (%) | Video PSNR (dB) | Audio loss, floor (%) | Join p99 (ms) | Video, screen (kbit/s) | Station CPU (%) |
|---|--:|--:|---|---|--:|--:|---|--:|---|--:|
| Target | | 0 | p99 1,100 | | 5 | -0.5 | | 2,000 | 1,425, 1,900 | |
| `baseline` | 301 | 1,944 | 674, 2,029, 4,305 | 40.89, 38.90 | 12.78 | 42.36 | 1.47, 1.26 | 2,107 | 1,462, 1,864 | 3.73 |
| `baseline` | 302 | 906 | 610, 1,879, 5,003 | 40.82, 39.59 | 10.72 | 42.34 | 1.44, 1.25 | 1,803 | 1,471, 1,918 | 4.06 |
| `baseline` | 303 | 1,250 | 600, 1,902, 4,501 | 40.80, 39.55 | 9.74 | 42.18 | 1.39, 1.21 | 2,283 | 1,471, 1,963 | 4.22 |
| `baseline` | 304 | 1,864 | 615, 2,223, 6,007 | 40.81, 39.09 | 10.93 | 42.32 | 1.45, 1.20 | 2,600 | 1,468, 1,936 | 3.93 |
| `baseline` | 305 | 1,382 | 603, 1,911, 4,116 | 40.84, 39.58 | 10.42 | 42.38 | 1.34, 1.17 | 1,894 | 1,471, 1,963 | 4.01 |
| `a184f4d` | 301 | 0 | 445, 1,020, 2,328 | 39.71, 38.17 | 4.80 | 42.00 | 1.43, 1.26 | 951 | 1,437, 1,920 | 1.66 |
| `a184f4d` | 302 | 0 | 438, 1,018, 2,406 | 39.58, 38.18 | 4.61 | 41.94 | 1.33, 1.25 | 1,165 | 1,437, 1,920 | 1.50 |
| `a184f4d` | 303 | 0 | 437, 1,006, 2,334 | 39.59, 38.14 | 4.31 | 41.77 | 1.28, 1.21 | 891 | 1,437, 1,920 | 1.46 |
| `a184f4d` | 304 | 0 | 440, 1,032, 2,439 | 39.59, 38.16 | 4.30 | 41.92 | 1.28, 1.20 | 979 | 1,437, 1,920 | 1.42 |
| `a184f4d` | 305 | 0 | 442, 1,008, 2,212 | 39.67, 38.16 | 4.53 | 42.00 | 1.24, 1.17 | 923 | 1,437, 1,920 | 1.43 |

In all twenty runs audio was 64.0 kbit/s, control averaged 1.04% to 1.06% of the channel, and no validity check
had a violation.

### Costs and limits

- Against the baseline with the same seed, mean screen PSNR is 1.5 to 1.6 dB lower on slides and 1.2 dB lower on
  film, and video PSNR is 0.36 to 0.41 dB lower.
- The baseline used about 22 cores and `a184f4d` about 15. Each commit was judged by its own checker.
- The physical host was shared, and its contention affected the baseline more. Seeds 303 and 305 are the
  comparisons in which neither commit waited more than 5 CPU-seconds for it:

| Seed | `baseline` wait (CPU-seconds) | `a184f4d` wait (CPU-seconds) | `baseline` bus lateness p99 (ms) | `a184f4d` bus lateness p99 (ms) |
|--:|--:|--:|--:|--:|
| 301 | 1,003 | 361 | 5.0 | 2.9 |
| 302 | 516 | 1 | 3.3 to 3.4 | 1.4 |
| 303 | 4 | 1 | 1.3 | 1.4 |
| 304 | 175 | 2 | 4.7 to 4.8 | 1.4 to 1.5 |
| 305 | 3 | 2 | 1.3 | 1.4 |

## A deck of prose, dense code and photographs

Twelve slides, four senders and 20 stations in rain for 120 s, alternately on 8 cores of a busy host. The photographs
are scikit-image's sample data. Cells are screen delay p50 and p99 in ms, video loss in percent and join p99 in ms.

| Seed | `baseline` | `b004fda` |
|--:|---|---|
| 401 | 456, 680, 3.79, 1,263 | 386, 661, 1.79, 715 |
| 402 | 460, 702, 3.81, 1,246 | 392, 722, 1.79, 769 |
| 403 | 460, 671, 3.37, 703 | 394, 759, 1.71, 671 |

The delay p99 is worse than the baseline's with two seeds of three, which misses the target.

The cause was [slow encoding of a slide unlike its predecessor](slide-encoder.md#the-tail-of-a-real-deck).

### After the fix

| Deck | Content | Use |
|---|---|---|
| A | The deck above: text at 1280x720, photographs at their own smaller sizes | Diagnosis and tuning |
| B | Twelve slides at 1920x1080: prose, two columns of highlighted code, photographs that fill or share the page | Tuning |
| C | Made like B, with other photographs, text and order | Validation only |

The scenario is the same. Two runs at a time had 9 cores each of a busy host. `baseline` and `b6259a0` ran side by
side and swapped cores between seeds; `b58a771`, the code before the fix, ran afterwards on the decks. The binary of `b6259a0` was
built before two unrelated commits were rebased under it. Every run is listed and none was repeated. Cells are screen
delay p50, **p99** and maximum in ms, video loss in percent, and join p99 in ms.

| Deck | Seed | `baseline` | `b58a771` | `b6259a0` |
|---|--:|---|---|---|
| A | 411 | 458, **796**, 1,060; 5.33; 1,431 | 390, **818**, 1,179; 2.13; 752 | 391, **638**, 1,030; 2.03; 673 |
| A | 412 | 459, **647**, 765; 3.90; 1,075 | 402, **827**, 1,101; 2.09; 833 (a) | 405, **572**, 758; 1.86; 834 |
| A | 413 | 461, **647**, 822; 3.59; 919 | 386, **682**, 846; 1.74; 626 | 403, **632**, 803; 1.66; 516 |
| A | 414 | 452, **636**, 874; 3.97; 1,232 |  | 404, **676**, 703; 2.05; 764 |
| A | 415 | 474, **714**, 784; 5.02; 886 |  | 403, **648**, 808; 1.82; 622 |
| A | 416 | 459, **670**, 800; 4.04; 726 |  | 396, **577**, 700; 1.95; 648 |
| C | 421 | 734, **1,281**, 1,728; 4.25; 1,058 | 546, **1,050**, 1,230; 2.22; 647 | 411, **891**, 1,037; 2.16; 626 |
| C | 422 | 833, **1,624**, 1,906; 9.97; 741 (b) |  | 596, **1,002**, 1,259; 4.18; 667 (a) |
| C | 423 | 682, **1,596**, 1,657; 3.76; 931 |  | 504, **896**, 1,299; 2.24; 718 (a) |
| Generated | 431 |  | 329, **484**, 651; 1.79; 884 | 333, **475**, 566; 1.79; 881 |
| Generated | 432 |  | 323, **486**, 559; 1.82; 823 | 326, **490**, 541; 1.74; 829 |

(a) Failed the `host_overload` check, with no promise violated. (b) One violation of `audio_playout`.

**With seed 414 the p99 is still 40 ms worse than the baseline's**, and with 413 only 15 ms better. A run has about
1,760 samples, and one slide that a fade on the uplink delays for every station is 1.1% of them, so a single event can
set a run's p99. In that run p98 is 550 ms against 612, and p99 to p99.7 lie within 5 ms, as one such slide would cause.
Deck A's runs pooled, by interpolating each report's percentiles:

| | Samples | p50 | p90 | p98 | p99 | p99.5 | PSNR mean, min (dB) |
|---|--:|--:|--:|--:|--:|--:|---|
| `baseline` | 10,560 | 460 | 560 | 661 | 701 | 740 | 39.03, 35.43 |
| `b58a771` | 5,280 | 392 | 641 | 742 | 811 | 836 | 38.94, 34.96 |
| `b6259a0` | 10,560 | 399 | 469 | 568 | 626 | 672 | 40.20, 39.14 |

On deck C, PSNR is 40.30 dB and at least 38.82, against the baseline's 41.08 and 37.81. On generated slides the median
was 4 to 5 ms higher after the fix in both pairs, and p99 moved by -8 and +4 ms.

For more samples, `evaluate` ran 90 senders with 3 receivers each on seeds 1,001 to 1,090, with each version's frame
sizes and the slide encoding times of one sender alone on 4 cores. Cells are as above, without the maximum.

| Content | `baseline` | `b58a771` | `b6259a0` |
|---|---|---|---|
| Deck A | 447, **727**; 3.95; 884 | 369, **600**; 1.70; 682 | 381, **582**; 1.72; 700 |
| Deck C | 635, **1,309**; 4.03; 1,453 | 468, **971**; 2.06; 1,083 | 401, **878**; 2.06; 1,080 |
| Generated slides | 548, **851**; 3.98; 901 | 329, **501**; 1.78; 716 | 332, **502**; 1.78; 712 |

So the regression was real where senders share cores. A sender with four cores of its own was already ahead of the baseline.

## Five new seeds on `86f3344`

This is the first of these measurements with OpenH264's assembly. Both scenarios ran at once on an idle host, which lost up to 13%
of its time to the hypervisor. `baseline` was not run on these seeds. Every run is listed, and none had a violation.

| Scenario | Seed | Screen p50, p99 (ms) | Video loss (%) | Video PSNR (dB) | Audio loss, floor (%) | Join p99 (ms) |
|---|--:|---|--:|--:|---|--:|
| slides | 501 | 318, 508 | 1.73 | 41.95 | 1.259, 1.190 | 590 |
| slides | 502 | 318, 467 | 1.73 | 41.86 | 1.251, 1.184 | 724 |
| slides | 503 | 321, 476 | 1.77 | 41.88 | 1.271, 1.199 | 657 |
| slides | 504 | 318, 481 | 1.76 | 41.69 | 1.323, 1.246 | 732 |
| slides | 505 | 321, 472 | 1.75 | 41.98 | 1.266, 1.188 | 803 |
| motion | 501 | 427, 1,023 | 4.33 | 41.95 | 1.259, 1.190 | 956 |
| motion | 502 | 425, 1,005 | 4.27 | 41.86 | 1.248, 1.185 | 1,090 |
| motion | 503 | 423, 1,010 | 4.40 | 41.88 | 1.267, 1.198 | 909 |
| motion | 504 | 426, 1,005 | 4.58 | 41.69 | 1.320, 1.245 | 942 |
| motion | 505 | 427, 993 | 4.49 | 41.98 | 1.258, 1.188 | 1,001 |

`scroll` on `3773211`, with 20 stations for 90 s and both versions side by side on 8 cores each. Cells are screen delay p99 in ms,
video loss in percent and join p99 in ms. All three runs of `baseline` broke `screen_freshness`, and none of the others.

| Seed | `baseline` | `3773211` |
|--:|---|---|
| 511 | 1,306, 9.26, 1,439 | 975, 5.78, 908 |
| 512 | 1,254, 8.85, 2,000 | 1,006, 5.08, 1,407 |
| 513 | 1,516, 8.68, 2,218 | 1,008, 5.41, 971 |

## 0.2.0 against 0.1.0

On `a20d7b2`, one run of `standard-motion` lost 1.11 times the audio floor, and `faults-1000` took 1.55% of a core per receiver. Both are over their targets, which
0.1.0 had met. We suspected the larger clock uncertainty and the log threads. Side by side on two halves of the host, twice, with the halves swapped, for 100 s of seed 501:

| | 0.1.0 | 0.2.0 |
|---|--:|--:|
| Receiver CPU | 1.76% and 1.75% | 1.80% and 1.74% |
| Receiver memory | 14.2 MiB | 15.1 MiB |
| Audio loss over its floor | 1.063 and 1.056 | 1.066 and 1.063 |
| The same in the simulator | 1.045 | 1.044 |

Only the memory clearly differs, so the two misses are probably the host's. We did not repeat this at 1,000 stations.

## 0.3.0 on seeds 9601 to 9605

The manual's figures came from several commits, so we measured them again on `02cc4e9`. The seeds matter as much as the code did:

| Pooled | Before | `02cc4e9` |
|---|---|---|
| Public decks, p99 and its floor | 408 and 420 ms (400 and 412), `ae79b8e` | 383 and 389 ms (373 and 380) |
| Dense deck | 393 ms (388), `bb8cd4d` | 391 ms (377) |
| Film: p99, video loss | 820 ms, 3.50%, `bb8cd4d` | 857 ms, 3.98% |
| Film as MPEG-TS | 890 ms, 3.84%, `bb8cd4d` | 927 ms, 4.30% |

The decks did not get faster: their floor fell. The film met its loss target on the earlier seeds and misses it on these. We did not run the earlier commit on these seeds.
On `6f92886`, four dense decks and 150 stations on 8 or 9 cores had a p99 of 1,616 ms, and four of five runs failed `media_continuity`. These runs had 16 cores.

## 0.4.0 against 0.3.0 and the first version

Seeds 82011 to 82013 for 60 s, alternately, with `standard-motion` on 20 cores beside `standard-slides` on 12. Steal was at most 2%. Cells are each run's screen delay p99 in ms.

| Scenario | `9735f76` | 0.3.0 | `fcb9c5a` |
|---|---|---|---|
| Motion | 576, 580, 572 | 939, 931, 929 | 1,847, 1,748, 1,744; all failed `screen_freshness` |
| Slides | 472, 483, 449 | 462, 489, 456 | 743, 791, 747 |

The costs against 0.3.0, pooled: `motion` has 0.38 dB less, at 754 kbit/s in place of 1,914. Join p99 rose from 943 to 1,359 ms, and from 806 to 1,003 ms with slides.
A slide's median is 7 ms longer. Audio loss was 0.02 to 0.05 points higher in all six pairs.

`faults-1000` gave no valid comparison. The hypervisor withheld 6% to 25% of the CPU time on average, all three versions failed, and we stopped after five runs.
The listeners' cores were 99% busy in the worst second. Directories in memory did not prevent the stalls. A run with two RTP inputs had no steal and failed too:
during its stalls, cores 0 to 10 were over 90% busy and the others 55%.
