# Short grants

## Problem

A question won an ordinary slot, waited for the queue to list it, and released: 1.7 s for one packet. 100 questions took about 170 s, and a
speaker who asked meanwhile competed with 100 equals. In `short-grants/flood` before this change, questions were still missing when the run ended after 18 s.

## Limits

| Target | Limit of this design | Why |
|---|--:|---|
| A lone question in 1.2 s | 0.98 s | Three hops of 270 ms, half a bid window and the lead of 20 ms |
| 100 questions in 10 s, around a speaker | 6.6 s | The speaker's claim, hold and release close the only free slot from 1.3 to 4.0 s. About 74 turns remain, and two hops. |
| 150 answers in 10 s; 1,000 in 45 s | 4.9 s; 28 s | 27 ms a turn, and 0.85 s for each round of bids |
| A called campus in 1 s | 0.78 s | One hop, a run of 110 ms, and 400 ms of playout. A bid's round trip would make it 1.05 s. |
| Control under 5% | 3% for 1 s | 1,000 bids of 75 bytes |

[Performance](../docs/performance.md#questions-polls-and-calls) has the results.

## Choices

Only the first option of each row was built. The others were rejected by calculation.

| Question | Chosen | Others |
|---|---|---|
| How a question travels | A bid, a schedule and a turn | The question as its own ALOHA packet takes one hop, but its sender has won nothing, and 1,000 of up to 1,170 bytes break the budget. |
| Where the schedule goes | The presenter's own slot, charged to its soft state's rate | In the free slot it collides with bids. As a field of the announcement it saves 5 kbit/s, and ties the lease's packets to the schedule. |
| When stations bid | While no backlog exists | A bid window in every frame needs an acknowledgement for each waiting bid, or the 440 that wait bid again. |
| Who repairs a lost turn | The presenter, after 0.67 s | The bidder learns of it only from a missing acknowledgement, which can take 4 s. |
| Guard time | The whole 20 ms of skew | Ranging by each station's own echo could triple the rate, but one bid is one sample under 125 ms of jitter. |
| Slots at once | One | Three would triple the rate, and large questions would take 5.6% of the channel. |
| A called station | Reserves without a bid, while others wait 0.9 s | Rank alone leaves it at 1.05 s. On the previous code the median was 1,044 ms, and now it is about 760. |

Question-only grants are deleted, with their 6 s timeout, their 12 s backoff, their field in the view and the checker's rule that attributed them.

## What failed

The last question of `short-grants/flood`, simulated, from seed 11 on:

| Version | Seeds | Median | Worst | Over 10 s |
|---|--:|--:|--:|--:|
| First | 30 | 9.3 s | 13.9 s | 9 |
| Bids are allowed until the first turn, a blocked bidder looks every 20 ms instead of 100, and a bid gets six turns instead of four | 24 | 8.6 s | 10.5 s | 3 |
| A holder's announcement erases a relayed possible winner | 30 | 7.6 s | 9.1 s | 0 |

We first blamed the tail on bids that missed their round. The larger cause was in arbitration. A station that lost a speaker's first announcement took the
"possible winner" of a table that was still in flight for a second, unheard winner. It then called the slot unknown for 5.25 s, even after the release. Speakers never
noticed, since that flag does not delay a claim. When it happened to the presenter, no turn was scheduled for 3 s.

We also expected that turns could never overlap. With 100 ms of random jitter, two stations' minimum delays differed by 28 ms, because each takes the minimum over its own
second of packets, and their turns were 1.4 ms apart (1 of 200 random mixes). A longer window would not help a station that has just started. The presenter repeats such turns,
and the monitor asserts their spacing only on steady channels and burst modems.

A turn may start at most 5 ms late. On a host with a load average of over 400 on 32 cores, real stations stalled, and floods and polls did not finish. Those runs failed as `host_overload`.

## `question-rush`

Four seeds had suggested that the rebuilt arbitration was slower than 0.2.0 (an access p99 of 2,467 against 2,229 ms). With 46 grants, a run's p99 is its single worst grant.
On ten new seeds, 301 to 310, simulated just before short grants, the mean of that p99 is 2,281 ms against 2,302 ms for 0.2.0, and the worst is 2,802 against 3,592. Its median is 2,418 against 2,307, and the seeds
differ by up to 1.9 s. That is no measurable difference, so contention was left alone.

## A predecessor behind a release

One of 20,000 random scenarios broke `single_sender`. A speaker released its slot and bid there 0.3 s later, for a question. Its own packets had destroyed all those of
a predecessor that heard nothing, so the slot looked idle until the first intact ones arrived. `hidden-predecessor` broke the promise with 6 of 6 seeds.
Counting every release like a claim fixed that (60dd42b), but delayed each question after an ordinary release by an echo timeout, and failed
`slot_is_idle_after_a_release_although_a_fade_hid_the_win`. Now only the release of a grant that superseded an unreleased one leaves a
[possible winner](arbitration.md#two-failures-of-seeds-700000-to-719999).
