# Modems that differ from the emulator

## Packet size

A path MTU of 1,400 or 1,280 bytes lost all video. Simulator, 30 stations, 180 s, means of four seeds:

| | 0.2.0 | Format 2, symbols of 1,344 bytes | Symbols of 1,152 bytes |
|---|--:|--:|--:|
| `standard-motion`: video loss | 4.62% | 4.66% | 4.76% |
| Screen delay p99 | 1,011 ms | 1,000 ms | 1,001 ms |
| The simulation's CPU time, on a busy host | 34 s | 38 s | 46 s |
| `standard-slides`: video loss | 1.66% | 1.66% | 1.69% |

Fixed small packets are simple, and also serve a listener behind a tunnel, which no echo reveals. They cost
every network 16% more packets and a little video. So packets stay large, and shrink when echoes show a black hole.
To try the other, make `SYMBOL_BYTES` equal `SMALL_SYMBOL_BYTES`. The format needs no switch: a short repair symbol is a long one with zeros at its end.

The first detector counted ten small echoes in a row, each after a lost large packet. At 90% loss it fired in 20 of 20
runs. It now compares the large packets' loss with the small ones'. Only repair packets count as large, because an MTU of 1,420 passes source packets and no repair.

## Capacity

A slot that fell to 2,000 kbit/s lost 60% of its audio. Loss cannot be the signal, since a rainy downlink loses as much and slowing down
would not help. A full slot's queue can be.

| Attempt | Result |
|---|---|
| Probe, and rise by 25% if no queue remains 250 ms later. | A sender 12% under the capacity drains the probe's queue in time, and overshoots. 0.5 s of audio was lost at each such step. |
| Leave the rate if the measurement is within 4%, and take a delay that one drain does not remove for a longer path. | A queue that grew by 3% became the base delay, step by step, and the sender then saw none: 8 s of audio lost. |
| Compute the rate that passed from the probe's planned size. | The pacer's own drain slowed the probe, which then looked successful. |
| **Compute it from the bits that were sent and the rise of the delay, and drain each probe at once. Cut at every queue, and harder twice, before adopting a delay.** | Chosen. |

In the simulator, after a fall to 2,000 or 4,000 kbit/s, the last packet overflows the modem after 0.7 to 0.8 s, and 0.5 to 0.9 s of
audio is lost. The sender then uses about 98% of the capacity, with slides at 33 dB or more. It is back at the full rate 4 to 7 s after the capacity is.
That holds with 10 ms of jitter, bursts of 20 ms, 30% downlink loss, and a slot that was slow from the start.

Jitter that keeps the packet order looks like a standing queue: 100 ms of it raises a full slot's lowest delay by about 70 ms.
A threshold from the spread within a window let the rate collapse to 500 kbit/s in 4 of 20 runs, and is also large for a bursty modem, whose lowest delay is exact.
The threshold now follows how far the lowest delay falls between windows. A longer memory of that noise overflowed the modem more often at 1,000 kbit/s.

That was not enough once the test's link began as a grant does, with 32 reservations on an idle slot, whose lowest delay is the true one. The *highest* delay
tells jitter from a queue: it is the same in an idle and a full slot. So a queue must raise both. Below, "slowed" counts 1,200 runs of 2 minutes with 25 to 100 ms
of jitter and no fall. The other columns are the share of packets that met a queue of over 60 ms, from 2 s after a fall to 2,000 kbit/s, in 100 runs each.

| Queue delay | Slowed | Jitter of 50 ms | Of 100 ms | Bursts of 125 ms |
|---|--:|--:|--:|--:|
| The rise of the lowest delay | 666 | 34% | 68% | 1.5% |
| **At most the rise of the highest, less 25% of the jitter** | 0 | 0.8% | 12% | 3.2% |
| Less 10% | 6 | 0.6% | 7.5% | 0.1% |
| That limit only until the first fall | 0 | 13% | 26% | 1.1% |

The old estimator also missed real falls under jitter, which nobody had looked for.

## Burst delivery

With delivery every 125 ms and a playout delay of 550 ms, receivers lost 1% of the audio, a burst at a time. Each fall of the announced delay by 2 ms
made the clock as uncertain as a new one, and the jump dropped the frames that were nearly due. The uncertainty is now limited by the fall, and the
advance of the output decays slowly. Together they leave 0.05%.

## Control traffic in a small slot

Four descriptions of 16 kB took 6.1% of a channel of 2,500 kbit/s slots, and now take 3.4%. State gets what arbitration leaves.
The rate left room for one packet of the current items, so a second that ended with the first large symbol of a new version was 0.4% over the share
(`growing-state`: 12 of 12 seeds). It now leaves room for the largest possible symbol (0 of 30).

### Slower announcements

We first held that arbitration's 40 kbit/s cannot shrink, so the share was exceeded under about 1,600 kbit/s. Random scenarios with the slot rate overridden showed that
`state_sync` failed too, up to 2,250 kbit/s: state got only what arbitration left. Announcements now leave 52 kbit/s of the share, down to a longest interval.

| Failing runs | 20 ms, as before | Up to 60 ms | **Up to 32 ms** |
|---|--:|--:|--:|
| `links/smallest-slot` at 1,000 kbit/s, of 24 | 24 | 0 | Not run: 23 kbit/s of announcements, 7 of tables and 12 of state exceed 35.6 |
| The same at 1,250 kbit/s | 24 | | 0 |
| `links/small-slot-labels` at 2,000 kbit/s, of 24 | 24 | 0 | 2 |
| The same at 2,250 kbit/s, of 48 | 48 | | 0 |
| `state_sync` in random scenarios without media at 2,000 kbit/s | 32 of 3,000 | 0 of 1,000 | 1 of 1,000 |
| `arbitration/silent-presenter-requests` at 1,750 kbit/s, of 200 | 0 | 37 | 0 |
| `arbitration/lossy-last-packets`, the same | 3 | 16 | 3 |
| `arbitration/lossy-relay-age`, the same | 0 | 2 | 0 |
| `arbitration/superseded-presenter-cut`, the same | 0 | 198 | 59 |

**Wrong guess:** that 60 ms is harmless, because 12,000 random scenarios at 1,000 to 1,500 kbit/s failed no safety promise with it. The 50 aimed scenarios of arbitration, replayed in a small slot,
found the last four rows in two minutes. It would buy `control_budget` with `floor_stability` and `agreement`, so the limit is 32 ms, which a 64-byte name has in any slot.

The last row was therefore also a defect at 5,000 kbit/s: with names of 63 bytes it failed 30 of 100 runs. A holder learns that it is unheard from a count of other stations' control packets,
and 100 of them took 3.4 s. A count of 75 left 11 failures of 200, and 60 leaves none. With that count `lossy-last-packets` at 1,750 kbit/s fails 28 of 1,000 runs, for 18 before.

Long names also broke the share, in 57 of 500 random scenarios at 2,000 kbit/s, because state assumed short announcements and tables until it had measured a whole second. It now predicts
both from the station's name and the largest recent announcement (0 of 500).

What remains is a limit of these timers, and no contradiction between the promises: announcements every 250 ms would take only 3 kbit/s. Failures in 1,000 random scenarios without media
(seeds 630000 up, with the generator's slot rate overridden), and in 500 with names of 63 bytes:

| Slot, kbit/s | `control_budget` | `state_sync` | `control_budget`, long names | `state_sync`, long names |
|--:|--:|--:|--:|--:|
| 1,000 | 588 | 77 | | |
| 1,250 | 0 | 87 | | |
| 1,500 | 0 | 22 | 285 | 52 |
| 2,000 | 0 | 1 | 0 | 28 |
| 2,500 | 0 | 0 | 0 | 2 |

The largest queue needs more. Without random loss, `questions/long-queue-fades` fails 12 of 12 runs at 2,500 to 3,250 kbit/s, 9 of 12 at 3,500 and none of 200 at 3,750. At 2,500 and 3,000 it did before too.
Its two transfers reserve 86 kbit/s in proportion to the slot, beside 62 for arbitration, rectangles and summaries that hardly shrink.
A rate under 2,000 is a problem and not a refusal, because configuration files of 0.2.0 must keep opening.
