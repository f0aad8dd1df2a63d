# Soft state

## Problem

A holder has 178 kbit/s of control, of which arbitration needs about 56. The worst legal load is a
1,000 Hz pointer, 256 rectangles (1.5 kB), 64 kB of labels and a 64 kB description, and the cold part
must still arrive at 4 kB/s (32 kbit/s) at 5% loss.

## Options

The rejected options were calculated, not built.

| Option | Result |
|---|---|
| One token bucket, with all rectangles in every 250 ms summary | Rectangles take 54 kbit/s and leave 31 of useful cold rate. Too slow. |
| Plain repetition of fragments | 66 fragments at 5% loss need 4 to 5 cycles to reach 1,000 stations. |
| All cold state as one coded object | A presenter who drags a focus area restarts the description for ever. |
| Round robin between items | A 64 kB description beside 8 kB of labels gets half the rate: over 23 s against a bound of 21. |
| One symbol per second for a small item | 2 or 3 copies in 3 s. At 5% loss, some station in 1,000 misses them in 12% to 92% of changes. |
| **Three separate rate limits, a rateless code per item, shares in proportion to size, 3 repair symbols per cycle** | Chosen. |

Measured in the crate's tests with 300 receivers, 5% loss and 50 ms of reordering: seven mixes from
1 byte to 128 kB all arrive at least 400 ms inside their bound, and no second exceeds 118 kbit.

## Questions

The first plan had receipts in the summary and a latch on the queue's version, for fear that a stream
of askers would change the queue faster than it is delivered. Neither is needed. An asker keeps its
slot until it sees itself in the queue, and there are only three other slots, so changes stop by
themselves until the queue has arrived. That was a wrong guess: see "A queue that keeps changing".

A hand-over can reach a station whose copy of the queue is old, or empty after a restart. Merging
copies would need every listener to transmit. Instead an asker resubmits whenever the queue lists its
question neither as open nor as dismissed, which is the rule that it follows anyway.

The independent check showed the limit of that: after the presenter restarts, a question whose asker
has also restarted was lost, and the rest returned in a new order. Only listeners still had a copy.

| Option | Result |
|---|---|
| The presenter saves the queue to disk | Not built. A restart may come with an empty disk, or on another machine. |
| Listeners resubmit | Forbidden by `silent_receivers`. |
| Holders relay the whole old queue at once | Not built. Up to 85 kB would delay the holder's own question by 20 s. |
| **Holders relay 1,000 bytes at a time** | Chosen. Nothing is lost while one station that saw the question runs, and the order is kept. The question stays hidden until such a station speaks, which no protocol can avoid. |

Reading that code again found a breach of `silent_receivers`: if a presenter with a stale copy listed a
question that its predecessor had dismissed, the asker took a slot to withdraw it, unasked. Only a user's
own withdrawal does that now. That fix left removed questions in a stale presenter's queue for good, which
the next check found. Holders now relay dismissals as they relay questions.

## A queue that keeps changing

Random seed 414614 delivered a question 1.5 s late. Each change of the queue started a new version, and
receivers discarded the symbols of the old one. Beside a 14 kB description a 2 kB queue takes 1.9 s, and
it changed about every 2 s. The askers' slots do not limit the changes, as we had assumed: three askers
overlap, and the presenter asks and dismisses without waiting for anybody.

| Option | Result |
|---|---|
| Finish the current version before starting the next | Calculated. A change waits for two transfers, which passes the bound from about 26 kB. |
| A snapshot plus a separate item of recent changes | Reasoned only. That item restarts in the same way, and each change is sent twice. |
| One symbol per question | Reasoned only. Repair symbols are as long as the longest question, and 150 headers cost 11 kB. |
| **Append each change to the coded object, at a symbol boundary** | Chosen. No symbol is discarded, a receiver that is up to date needs only the new symbols, and the header is unchanged. |

Padding makes the object grow, so it is compacted into a new version once it costs an eighth plus 2 kB more than that.

A scripted stream of questions then showed a second defect, which the old code had too. A queue that is always in its
first cycle takes every second packet, and a 64 kB description reached a new station up to 1.6 s late in the runs that we read. Early packets now
have a budget of a fifth of the rate.

Failing seeds, in rain. The stream is `question-stream`: 60 questions of 500 bytes in 45 s, with three restarts.

| Scenario | Before | With updates | With the budget too |
|---|--:|--:|--:|
| `changing-queue`, 200 seeds | 172 | 0 | 0 |
| The stream without a description, 100 seeds | 0 | 0 | Not run |
| With 14 kB | 71 | 0 | 0 |
| With 32 kB | 51 | Not run | 2 |
| With 64 kB | 67 | 41 | 0 |

The two failures at 32 kB are new stations that get the queue up to 2.2 s late. By our reasoning a compaction discarded their symbols; we did
not trace it. A limit relative to the whole cycle would make that rarer, but not impossible, and was not tried.
