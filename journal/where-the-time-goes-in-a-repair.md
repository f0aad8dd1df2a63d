# Where the time goes in a repair

A model measured this in the simulator, with the real protocol, encoders and coding. Computation takes no virtual time there.

**The job** is `scenarios/lesson/outages-deck.toml` (seed 8101), `repairer-deck.toml` and `repairer-film.toml` (seed 8104), with real clips and a Beamer deck in place of the generated content.
One AV1 speaker is on air in rain, and 20 listeners lose their downlink for each length. Times are seconds from the outage's end.

The *limit* is the missed bytes over all that a whole slot of 5,000 kbit/s could carry, with no header and no loss. Without a repairer it is over the 1,354 kbit/s that the speaker gives.

| Lecture | Outage | Missed, MB | Limit | Stored: half | 90% | Last | Half / limit | Playable: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Deck, a repairer | 2 | 0.2 | 0.3 | 0.7 | 1.0 | 1.6 | 2.1 | 0.2 | 0.3 | 0.4 |
| | 10 | 0.9 | 1.5 | 2.5 | 3.1 | 3.2 | 1.7 | 0.7 | 0.9 | 1.2 |
| | 60 | 5.6 | 8.9 | 13.2 | 14.1 | 14.2 | 1.5 | 4.2 | 4.4 | 4.5 |
| | 300 | 27.5 | 44 | 63 | 67 | 69 | 1.4 | 20 | 22 | 22 |
| | 1,200 | 110 | 176 | 247 | 254 | 257 | 1.4 | 81 | 82 | 83 |
| Film, a repairer | 2 | 0.5 | 0.7 | 1.8 | 3.1 | 4.7 | 2.4 | 0.4 | 0.5 | 0.9 |
| | 10 | 2.0 | 3.3 | 5.7 | 6.2 | 7.1 | 1.7 | 1.3 | 2.0 | 2.2 |
| | 60 | 11.9 | 19 | 28 | 29 | 30 | 1.5 | 7.3 | 7.9 | 8.2 |
| | 300 | 59.3 | 95 | 132 | 137 | 139 | 1.4 | 35 | 36 | 37 |
| | 1,200 | 237 | 379 | 515 | 523 | 529 | 1.4 | 139 | 143 | 144 |
| Deck, no repairer | 2 | 0.2 | 1.1 | 2.9 | 3.8 | 4.6 | 2.5 | 0.6 | 0.9 | 1.3 |
| | 10 | 0.9 | 5.1 | 9.4 | 11.3 | 12.7 | 1.9 | 2.4 | 3.2 | 3.7 |
| | 60 | 5.0 | 29 | 51 | 54 | 56 | 1.7 | 15 | 17 | 18 |
| | 300 | 24.9 | 147 | 238 | 247 | 248 | 1.6 | 78 | 83 | 87 |
| | 1,200 | 99.7 | 589 | 944 | 961 | 962 | 1.6 | 307 | 314 | 319 |

## From the limit to the measured time

A listener waits for packets. These rows are calculated for the outage of 300 s, each on top of the one before, from the measured rates of the streams and of the repair packets.

| Seconds | Deck, a repairer | Film, a repairer | Deck, no repairer |
|---|--:|--:|--:|
| The limit | 44 | 95 | 147 |
| Headers: a symbol is 1,120 of 1,235 bytes. A repairer's control traffic takes 1.3%. | 49 | 106 | 162 |
| Rain: 3% random loss and 2.7% fades | 52 | 112 | 172 |
| The speaker's own equations add to the repairer's, at an estimated 580 and 200 kbit/s | 47 | 108 | |
| Priority: sound and pages have three times their share, so the camera finishes last | 63 | 130 | 239 |
| **Measured median** | **63** | **132** | **238** |

Nothing is left for the code itself, so a better code would gain nothing on long outages. The largest part is the priority, which is a choice: it makes sound and pages playable about three times as soon as everything is stored.
A sender cannot move that share to the camera once sound is complete, because it does not know when any outage ended. Short outages take 0.4 to 2 s more than these factors explain, which we did not trace.

The long tail is under 6% of the time from 60 s on. Listeners' random loss ranges from 1 to 5%, which would account for about half of that. We did not examine single stations.

One run on real processes (the deck with a repairer, seed 8201, 52 stations) had medians of 0.8, 2.5 and 13.8 s for outages of 2, 10 and 60 s, within 0.6 s of the simulator's.
Its median listener used 1.4% of a core, computing and in the kernel together, so it too waited for packets. Its time on the disk was not measured.

**What stands in the way** without a repairer is [the share of the slot](lesson-share.md): more of it costs the live stream more than 0.1 points of video loss or 1 dB.
