# Answers and replies were starved

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** With 150 raised hands and names of 24 bytes, no answer was acknowledged and no reply arrived. At the close, counted campuses were told that they had missed. A moving pointer did the same in a small slot. A campus with six long questions waiting for a full queue never sent its answer.

**Cause.** Answers and replies had no reserved rate, and the queue or the summaries took all of it. `missed` was derived from a list that had not arrived. A bidder sends its first six bodies, and questions came first.

**Fix.** The answers reserve a cycle of 18 s, up to a third of the items' rate, and the replies up to a sixth. A closed poll's summary carries a checksum of its answers, and `missed` needs a list that matches. Bodies with questions go last.

**Tests.** `full_queue_and_moving_pointer_starve_neither_answers_nor_replies` (150 names of 64 bytes, at 5,000 and 2,500 kbit/s) and `questions_that_wait_for_a_full_queue_do_not_delay_an_answer` failed before the fix. `counted_answer_is_never_shown_as_missed` failed with the reserved rate alone.

**Cost.** Where the queue and the description need the whole rate, a large tally and many long replies can take up to half of it from them.
