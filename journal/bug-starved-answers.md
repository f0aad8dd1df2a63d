# Answers and replies were starved

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** With 150 raised hands and names of 24 bytes, no answer was acknowledged and no reply arrived. At the close, counted campuses were told that they had missed. A moving pointer did the same in a small slot. A campus with six long questions waiting for a full queue never sent its answer.

**Cause.** Answers and replies had no reserved rate, and the queue or the summaries took all of it. `missed` was derived from a list that had not arrived. A bidder sends its first six bodies, and questions came first.

**Fix.** The answers reserve a cycle of 18 s, up to a third of the items' rate, and the replies up to a sixth. A closed poll's summary carries a checksum of its answers, and `missed` needs a list that matches. Bodies with questions go last.

**Tests.** `full_queue_and_moving_pointer_starve_neither_answers_nor_replies` (150 names of 64 bytes, at 5,000 and 2,500 kbit/s) and `questions_that_wait_for_a_full_queue_do_not_delay_an_answer` failed before the fix. `counted_answer_is_never_shown_as_missed` failed with the reserved rate alone.

**Cost.** Where the queue and the description need the whole rate, a large tally and many long replies can take up to half of it from them.

## The 25 s from the user's answer

The checker's 25 s restart at each change of the tally. From the user's command, a model measured 26 to 31 s in a slot of 2,500 kbit/s, with 150 names of 64 bytes, a full queue and a moving pointer.

**Causes.** Time slots are twice as long there, but the 5 s after which an unacknowledged answer is sent again were not. Repeats filled each round, and a station whose first bid was lost waited behind them. The answers also reserved
a rate for the version on air, which was short, while the long list waited for that version's slow first transfer.

| Variant, with questions of 0, 80 and 500 bytes in rain | Runs | Last answer counted, s | Last one acknowledged, s |
|---|--:|---|---|
| Before | 6 | 13.9 to 30.0 | 26.1 to 30.6 |
| The timeout stretches with the slot | 12 | 10.9 to 12.3 | 22.9 to 26.4 |
| That, and the rate follows the waiting list | 12 | 11.0 to 12.3 | 19.9 to 25.4 |
| The timeout, and a third of the rate in any first transfer | 12 | 10.7 to 13.0 | 17.1 to 21.9 |
| The timeout, the waiting list, and a cycle of 9 s in a first transfer | 18 | 10.9 to 14.0 | 18.1 to 23.5 |

We chose the last. The one before it takes a third of the rate from the queue and the description for a lone answer too. On 151 real stations it took 19.2 s, in one run.

**Test.** `answers_beside_a_full_queue_are_acknowledged_within_25_s_in_the_smallest_slot`. Its two seeds took 26.1 and 26.9 s before.

**Cost.** While answers arrive, they reserve up to twice the rate, within the same third. In a slot of 2,500 kbit/s, a submission whose six time slots all fail is repeated after 10 s, not 5.

**Still open.** With those names in that slot, the hands themselves reach the stations late when 150 are raised at once, as they did before:
`known_issue_hands_with_the_longest_names_are_late_in_the_smallest_slot`. Names of 24 bytes pass, and so does a slot of 5,000 kbit/s.
