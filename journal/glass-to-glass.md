# The waits between two browsers

## The problem

Our figures stopped at the station: "within 400 ms of capture". A model's measurement of 0.4.0 between two browsers found 461 ms from mouth to ear, up to 532 beside a
shared tab, and 550 for a film. A stall of the receiving station of 30 ms cost sound. At today's loss the limit for a voice is 415 ms: 10 of capture, the playout delay, and
2.5 each of Opus look-ahead and output.

## The benchmark

`tests/browser/glass/measure.js` wraps only the browser's interfaces, so one script measures every release. On 0.4.0 it gives the same 461 ms as that measurement.

Tone bursts give one delay a second and no loss, and the page's counters miss samples that reach the mixer too late. So the sound is noise, and every 10 ms of it is looked up
in the output. Concealment repeats earlier sound, which does not correlate. The voice and the film use separate bands, so both are traced in one run.

All runs shared the host with builds and simulations, at load averages of 54 to 280 on 32 cores. A film needs 5.4 cores in all, of which the sender's AV1 encoder takes 1.4.
The sound's medians repeat within 1 ms at any load. The pictures' do not: the same binary gave a film 471 and 519 ms. Treat each picture figure as an upper bound.

## Each change by itself

Clear channel, medians in ms. Each row includes those above it.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Audio leaves the station 80 ms earlier for every browser | Longest stall without loss | 20 | 100 |
| `latencyHint: 0`, and Opus `lowdelay` | Mouth to ear | 461 | 426 |
| The mixer waits for a late packet, in place of a buffer that only grew | Mouth to ear beside a film | 456 (491, less the row above) | 432 |
| No 70 ms buffer for a screen's sound, and `latencyHint: 0` for its capture | The film's sound | 536 | 463–466 |
| No margin of 60 ms for a film's pictures | The film | 543 | 471–519 |
| No render offset, and the mixer advances the voice by its encoder's 6.5 ms | Mouth to ear alone, and beside a tab, in rain | 426, 432 | 423, 423–426 |
| Pictures are drawn in the nearest animation frame, and a film 20 ms early | Not measured alone. 28 ms for a film, by calculation. | | |

The mixer was the one design question. Letting its buffer shrink again would have left 20 ms at best. Passing the voice unmixed while a tab is silent would not help beside a film, and each
switch would join two encoders' streams. Waiting costs nothing while packets are on time, and only repair time when one is late, exactly as for a voice that is not mixed.

## All together, in rain

Old and new alternately, 50 s each. A pair is a median and a p99. A picture's p99 includes freezes.

| Scenario, seed | Load, old and new | Voice | Voice lost, % | Camera | Screen |
|---|---|---|---|---|---|
| `camera`, 31 | 74, 136 | 461/464 → 423/428 | 0.56 → 0.72 | 466/501 → 427/491 | |
| `camera`, 32 | 138, 280 | 461/461 → 423/430 | 1.20 → 1.24 | 468/520 → 431/517 | |
| `camera`, 33 | 183, 158 | 461/464 → 423/428 | 1.20 → 1.26 | 475/508 → 429/523 | |
| `slides`, 21 | 164, 143 | 500/500 → 423/427 | 2.22 → 1.30 | 464/680 → 425/510 | 517/619 → 518/689 |
| `film`, 21 | 136, 274 | 507/507 → 426/439 | 0.82 → 0.94 | 479/625 → 449/800 | 576/804 → 485/734 |

Worse results: the voice lost 0.04 to 0.16 points more in each `camera` run. The film's sound lost 5.7% against 2.3%, at twice the load; on a clear channel it lost 0 to 0.2% against 6%.
One `clip` run on a clear channel, at a load of 80, lost 12% of the clip's sound and has no counterpart on 0.4.0. The capture's `latencyHint: 0` costs up to a quarter of a core, and is the first suspect.

## Where the time goes now

Medians and p99 in ms, from the runs above.

| Stage | Camera | Slides | Film |
|---|--:|--:|--:|
| From the source to the sender's station, and from the receiver to its page | 13/43 | 111/251 | 71/146 |
| Between the stations: encoding, the hop of 270, repair, and a camera's playout | 370/417 | 356/465 | 337/521 |
| Decoding | 7/32 | 8/34 | 32/189 |
| Waiting and drawing | 35/57 | 23/43 | 29/78 |

Slides gained nothing, because nothing holds them: the page draws them at once. What stands in the way is the first row, which is Chromium's software compositor and tab capture and 3 MB through
a WebSocket on starved cores, and the repair of a fade. The first row was not divided further. The next steps are a run on an idle host, and a connection of its own for a screen's sound, which now waits behind its pictures.

## Adaptive playout: not kept

The aim was a median under 400 ms with PESQ within 0.1. An offline prototype played at a shorter delay, stretched by concealment while a frame could still come, and dropped silent frames to catch up.
It used 16 clips of 10 s from two synthetic voices, libopus at 64 kbit/s, and 12 seeds of rain's fades: 200 ms, one every 7.5 s.

| Playout delay, ms | Mouth to ear, median | Lost | PESQ | Change, with its 95% interval |
|---|--:|--:|--:|--:|
| Fixed, 400 | 423 | 1.0% | 4.08 | |
| Adaptive, 370 to 400 | 393 | 1.0% | 3.90 | −0.17 ± 0.03 |
| Adaptive, 340 to 400 | 363 | 1.0% | 3.84 | −0.24 ± 0.04 |
| Fixed, 370 | 393 | 1.4% | 4.00 | −0.08 ± 0.01 |

The guess that keeping every frame would keep the quality was wrong: by PESQ, a shift in the middle of a word costs more than the 30 ms that it saves. A fixed 370 ms does better, and needs no code, since
`--playout-delay-ms` sets it. It is not the default, because it loses 1.4 times as much. Its row is calculated, and was not run on stations.
