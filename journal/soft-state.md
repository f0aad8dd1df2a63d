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
| **Three separate rate limits, a rateless code per item, shares in proportion to size, 3 repair symbols per cycle** | Chosen. The limits and the repair count were later replaced: see "Two transfers per cycle". |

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

## Two transfers per cycle

The independent check found questions up to 1.7 s late at running stations, in a stream with removals. No scenario could
remove a question, so we added `remove_question`. The checker was blind too: every change restarted the one timer of the
whole queue, so in a stream a removed question never had to disappear. With a timer per question, the old schedule failed 91 of
100 seeds of a copy of that stream, and 29 of 100 seeds, not 2, of `question-stream` with 32 kB.

A trace of compactions and of discarded decoders confirmed the cause. Beside 32 kB, the queue was compacted every 7 to 8 s,
which was about one of its transfers. A change waited for one transfer and travelled in the next. In the seed of `question-stream`
that we traced, a station that had decoded nothing lost its symbols to a compaction.

The real error was in the budget. A changing list needs two transfers in the worst case, and the cycle held one. The description
was not needed to break it: 140 questions of 500 bytes alone took 242% of the limit. Two transfers at 4 kB/s need about 86 kbit/s, and
cold items had 47, while the 55 of the rectangles and the pointer were mostly idle.

| Option | Result |
|---|---|
| A growth limit relative to all cold state | Calculated. It makes compactions rarer, but the worst case is still two transfers, and it does nothing for a queue alone. |
| Priority for the queue within 47 kbit/s | Calculated. Two transfers pass the limit from about 15 kB of questions. |
| Keep sending the old version beside the new one | Reasoned only. A released receiver keeps one decoder, and would discard it at every switch. |
| Lend the idle rate, with the old limit as the guarantee | Calculated. A moving pointer and 256 rectangles take it all back. |
| **One rate limit. Each item reserves what its deadline needs, two transfers for a list, and changes get the rest** | Chosen. `docs/protocol-state.md` has the argument. |

To leave 86 kbit/s, unchanged rectangles now repeat at 16 kbit/s in place of 36, in smaller symbols, and the pointer can slow to 10 Hz.

### What each part gains

Each row removes one part from the final schedule. The figures are the worst share of the limit for one question, with the
failing seeds of 48 in brackets, in rain. Load A is 19 open questions of 500 bytes, 1.3 changes of each kind per second and a 32 kB
description. Load B is 40 questions, 4 per second, 256 rectangles and a moving pointer. Four stations keep restarting in both.

| Schedule | Load A | Load B |
|---|--:|--:|
| Old | 136% (44) | 167% (48) |
| **Final** | 23% | 80% |
| One transfer per cycle | 26% | 85% |
| No unreserved rate for first transfers | 70% | 80% |
| Neither of those two | 107% (35) | 103% (12) |
| 3 repair symbols per transfer, whatever `K` | 25% | 108% (7) |
| No deadline, so at most 60 kbit/s reserved | 23% | 83% |
| The pointer never slows | 23% | 82% |
| No new version during a first transfer | 23% | 80% |

Either the second transfer or the unreserved rate is enough for these loads. The first gives the guarantee, and the second the speed.
The last three parts gain little or nothing here. The calculated bound needs the deadline and the slower pointer, and the new version
matters only when a large queue is dismissed at once, which `question_does_not_wait_for_the_transfer_of_a_dismissed_queue` covers.

### Costs

| In the simulator, seed 1 | Old | New |
|---|--:|--:|
| `standard-slides`: control, mean and worst second | 1.06%, 1.15% | 1.05%, 1.27% |
| `standard-motion`: screen kbit/s, screen delay p99 in ms | 1,909, 1,005 | 1,909, 1,004 |
| `large-state`: control, mean and worst second | 1.54%, 1.94% | 1.88%, 3.05% |
| 256 rectangles at a new station, worst share of 3 s | 35% | 61% |

With three holders at the full state rate and 400 requesters in 3,750 kbit/s slots, control peaked at 538 of 750 kbit/s over 5 s,
and a holder at 154 of 178 kbit/s over 1 s.

### What the sweeps found

The first sweep had 25 chosen loads of 100 seeds and 40 random loads of 16 seeds. It varied the description, the labels, the size, number
and rate of questions, hand-overs, restarts of the presenter, and rain, loss and storm.

| Failure | Cause | Change |
|---|---|---|
| 112% of the limit in 1 seed, with 140 questions, 256 rectangles and a pointer | A running station missed a first transfer through loss and a fade, and a compaction followed. | That transfer takes all that the cycle has spare: 3 more symbols at `K` = 46. |
| A new presenter lacked the old presenter's question, in 24 seeds of 2 loads | The asker learned of that only from a transfer of the whole queue. | Holders submit their open questions until that queue arrives. |
| A withdrawn question returned after the presenter restarted, in 5 seeds | The asker forgot a withdrawal after 20 more questions, and a relay restored the question. | It keeps 150 withdrawals. |
| A question was 0.8 s late at the presenter in 1 seed of the second sweep | The presenter had room, and the asker's copy of the queue had not. | Only the request for a slot depends on room. |
| `silent_receivers` in 8 seeds of 2 loads with 7 to 10 removals per second | The presenter dismissed a question before its asker saw it queued. The checker counts 5 s from the dismissal, and the release alone takes 4.5 s. | None. The asker cannot know of the dismissal sooner. |

The second sweep used new seeds for the chosen loads. Its worst shares were 87% for a question, 83% for a description or labels, and 60% for rectangles.
After the last change, 40 new random loads of 16 seeds had no failure, and worst shares of 79%, 74% and 51%.

### On real processes

The three streams of the independent check ran once, with the seed that had failed. The slowest question took 50% of its limit, where it had
taken 112%, and the slowest removal 48%. A station's control peaked at 157 kbit/s.

That check reported one other violation. A station started 15.2 s before a 64 kB description was replaced, and had not yet decoded it. The new one
arrived 14.5 s after the change, within its limit, but 29.7 s after the station's start. That check expects one of the two within the limit
from the start. Our checker restarts the timer at a change, as for `agreement`. The old schedule discards a replaced version in the same way.

The stricter reading needs two transfers per cycle for descriptions too. We calculated that and did not build it: a 64 kB description would then
reserve about 80 kbit/s at all times, which takes the unreserved rate that brings load A from 70% to 23%.

### Wrong guesses

- That the large description caused the delay. It only made the limit and the queue's transfer long together.
- That 3 repair symbols suffice because the code is rateless. They do only while no compaction follows: 5% of 80 symbols is already 4.
- That the two failing seeds showed a rare case. The checker hid the rest.

## The end of a seminar

A seminar that started a minute after another inherited its 100 questions, because the queue outlived a presenter by 15 minutes.
A shorter timeout would lose the queue when a presenter's host restarts. So only a presenter that gave up the role, followed by 45 s with no
holder, ends a seminar. Discarding the queue was not enough: a station that missed the end submits its questions again. They are dismissed instead, and
the dismissed list carries that to every station with no new field.

## The rate of a late question

`questions/long-queue-fades` aims at a transfer that is lost just before a compaction, with nearly all of the rate reserved. It failed none of 400 runs without random loss, and none of 2,000 at 5%.
With 5% corruption on top, it failed 1 of 100: a restarted station lacked a question for 1.3 s too long. We did not trace that run. At 3,750 kbit/s it failed none of 200, with or without loss.
Nothing was changed, since the first transfer already takes all that the cycle has spare.

## A long queue in a small slot

At 2,500 kbit/s a holder has 89 kbit/s. Announcements took 40 with their tables, the burst allowance 7, summaries 6 and 256 rectangles 16.
That left 20 for a queue whose two transfers need about 43.

| Option | Result |
|---|---|
| Admit fewer bytes of questions in a small slot | Calculated. The limit is proportional to the size, so only 4 kB would fit. |
| Send the queue as independent pages | Calculated. Each page needs its own repair, so it takes 1.6 to 1.8 times the queue against 2.3, and 0.3.0 could not read it. |
| Compress it | Reasoned only. It bounds nothing, and 0.3.0 could not read it. |
| **Use the whole share while saturated, and hint at what a compaction keeps** | Chosen. |

Failing seeds of `questions/long-queue-fades`, simulated, as each part was added. All rows but the first have no audio.

| Schedule | 2,500 kbit/s | 3,000 kbit/s |
|---|--:|--:|
| That of 0.3.0 | 4 of 4 | 4 of 4 |
| Slower announcements, rectangles and pointer, and a sliding window in place of the burst allowance | 8 of 8 | 0 of 8 |
| 4 kbit/s for tables in place of 7 | 10 of 12 | Not run |
| The hint | 5 of 24 | Not run |
| **A hinted version is not replaced at once** | 0 of 100 | 0 of 20 |

At 2,250 the final schedule fails 1 of 20, at a restarted station, so 2,500 became the smallest rate that a station accepts.
In a full slot with 5% each of loss and corruption, the failures fell from 9 of 300 seeds to 1, which was a late withdrawal.

- A trace of versions explained the hint's five failures. Another change replaced the hinted version after one symbol, and the next hint referred to a queue that nobody had.
- A first transfer of only `n(K)` symbols shortened the lateness by about 2 s, and still failed 8 of 8.
- Letting the pacer catch up by 60 ms gained nothing, and broke `control_budget` in 3 of 24 runs with three holders.
- A headroom of 800 bits broke it in 2 of 60 such runs, by 0.3 kbit. With 1,600 bits none of 100 failed.

## The hand that stayed

A presenter that called on its own hand lowered it only at its next update, which with both links cut came after it had lost the role.
It now lowers it at once. The shrunk scenario failed 13 of 20 seeds in 0.3.0, and fails none.
