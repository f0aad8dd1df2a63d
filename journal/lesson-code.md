# The code that repairs a lesson

## Problem

A station that was out for `T` seconds lacks `T·S` bytes, cannot say so, and must get them from a stream that every station shares. With a repair
rate `R` and a loss `p`, the limit is `T·S/(R(1−p))`. A model had compared repeats, dense codes, doubling windows and RaptorQ blocks, and recommended a column
code: each equation combines all symbols of one of 128 columns over the last 25 minutes. It came within 1.3 times the limit, and left two risks:

- Every 200 ms fade leaves a small gap at most stations, and solving it reads the gap's whole columns. On an SD card that is too much.
- The sender reads a whole column for each packet, so packets get dearer as the window grows.

We built that code first, as the case of a very high density, and measured both. Forty minutes into a deck lecture, a listener in rain read 3.4 MB/s, which is
26 MB for each fade, and a repairer read 693 MB/s.

All figures are from `examples/outage_table` of `lectern-lesson`, on a busy host. It runs the real engine in virtual time, and adds the listener's CPU time to its delay.

## Old rows less often

A row of age `a` matters only to a station whose outage was about that long, and such a station needs about `a` rounds anyway. So the row need not be in every
round, only in a few of each `a`. An equation therefore has the newest `2D` rows, and `D` more for each doubling of the age. Each row is selected exactly once in each
cycle of its block, because independent draws would leave `e^−D` of the rows uncovered. All columns of a round take the same rows, which keeps reads contiguous.

Seed 2, 20 listeners. Times are *everything stored* at p95, in seconds.

| Density `D` | Repairer: 60 s | 300 s | Presenter: 60 s | 300 s | Repairer reads, MB/s | Its CPU, % | Listener in rain reads, kB/s | CPU for 300 s, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Every row | 15.3 | 69.7 | 67.8 | 296.8 | 693 | 7.8 | 3,363 | 6.9 |
| 16 | 15.2 | 70.8 | 67.7 | 294.4 | 67 | 0.69 | 309 | 1.1 |
| 8 | 15.2 | 70.8 | 67.7 | 294.4 | 39 | 0.37 | 179 | 0.9 |
| **4** | 15.2 | 70.8 | 67.7 | 294.4 | 23 | 0.26 | 104 | 0.7 |
| 2 | 18.4 | 104.0 | 97.0 | Over 420 | 13 | 0.16 | 62 | 0.7 |

Density 4 reads 30 times less and loses no time. Density 2 is past a cliff: the oldest rows of a gap are then in two or three equations, and some column loses all of them. Rows also
age during a slow repair, so a sender raises its density by half the ratio of its source rate to its repair rate. A presenter then uses 6.

The price is paid by a small gap that is old when repair first reaches it. It waits for up to a quarter of its age in rounds, where the dense code needs two or three.

## Alternatives

| Option | Result | Decision |
|---|---|---|
| Compute 16 adjacent columns at once | Measured: 1,216 reads/s against 19,384, and 0.26% of a core against 0.59%. Repair takes up to 1% longer. | Kept |
| 64 columns for pictures | Measured: the presenter's p95 falls from 18.6 to 14.6 s for 10 s, and from 66.5 to 62.8 s for 60 s, because the unluckiest of fewer columns decides. A 1,200 s outage takes 44% more CPU and 85% more memory. The largest window would last 15 minutes with four cameras. | Not taken: 128 meets the targets |
| A tenth of the packets for a window of a few seconds | Counted, not built. A fade would read only cached pages, but those packets are useless after an outage, and the presenter's 294 s would become 327 s against a target of 310. | Not taken |
| Dense equations, 64 rounds from one pass over the window | Counted, not built. A repairer would read about 11 MB/s and keep 9 MB of partial sums, but a listener would read as much as before. | Not taken |
| Listeners that keep running sums for coming equations | Counted, not built. Every station would do the sender's work all the time. | Not taken |
| A carousel of RaptorQ blocks | Modelled as an ideal code with the best of four block sizes. For 2 to 300 s it takes 3.3 to 29 times as long, because a gap gets only its share of the carousel. It equals the column code when the outage nearly fills the carousel. | Not taken |

## Where the time goes

For a deck and a 300 s outage with a repairer, the limit is 52.3 s, the median 68.9 s and p95 71.0 s.

| Part | Seconds | How we know |
|---|--:|---|
| The limit | 52.3 | Counted |
| The base layer's weight of 3, whose equations are useless once it is complete | 13.1 | Counted from the shares |
| Fades during the repair, windows and catalogs, and the unluckiest of 128 columns | 3.5 | The remainder |
| From the median to p95 | 2.1 | Measured |

Computing takes 0.8 s, and mostly overlaps the wait. The weight is what makes sound playable after 23 s, and any code that serves two deadlines with one stream pays for it.
A slow sender first gave the base layer three times its rate. A film without a repairer then took 1.7 times the limit, and with twice the rate it takes 1.5.

## The decoder

Keeping a matrix for each of 288 columns would take hundreds of megabytes. Equations wait on disk instead, with 16 bytes each in memory. A maximum matching of equations and
unknowns tells which part is solvable and how many more equations the rest needs, so one matrix exists at a time and an elimination hardly ever fails.

We expected elimination to dominate, and wrote it in cache-sized panels. A profile then showed 12% in the multiply-add, and most of the rest in listing each equation's terms.
CPU seconds for a deck's 1,200 s outage, in three alternate runs:

| Version | Seed 7201 | 7202 | 7203 |
|---|--:|--:|--:|
| First version, density 8 | 7.9 | 7.2 | 8.1 |
| Panels, and analysis in steps | 7.3 | 6.8 | 8.0 |
| Remembering the last gap while listing terms, with no divisions | 5.6 | 6.2 | 6.0 |
| Density 4 | 4.3 | 3.5 | 4.3 |

Steps of 25 to 40 ms in the early runs were the benchmark's own storage, which freed all equations at once. The longest step is now about 4 ms.

At first each column had one count of awaited equations. A large gap whose sender had left would have delayed every later gap by a quarter of its size, so equations now form clusters.

## Wrong bytes

A solution is only as right as every byte that went into it, so solved bytes are held only once their record's CRC passes. A checksum inside each symbol would be quicker, but would
vouch for what a sender read from a damaged disk. The tests found three ways in which that was not enough to finish:

- After storage errors, some bytes stayed written but unverified, so no equation counted them as missing. Fragments are now reviewed every 5 s.
- A wrong solved byte just after a sender's gap could not be rejected, because nothing showed that a record starts there. It spoiled its column for ever. A rejection now drops all unverified bytes.
- One damaged held byte does the same, at a listener or a sender. Both now reread their logs.

The fuzzer found that a valid record which overlapped different held bytes was held without a comparison.

## What stands in the way

- Ages count in each log's own rows, so four simultaneous speakers make equations four times as dear as one speaker's, with no gain. A listener then uses about 5% of a core
  while it catches up after 300 s. A slope for each log's age in the window would remove that.
- A picture outage longer than the live window is completed only after the lesson.
- A fresh gap waits for an older, larger one in the same layer, because every equation has terms in both.
- Stored equations do not survive a restart.
