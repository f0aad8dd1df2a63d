# A campus took the end of its seminar for an earlier one

**Found by.** A model's search of random series of seminars and, independently, a model on real stations.

**How it showed.** A campus that had missed a presenter's whole turn ignored its end, and kept or returned the entries. That presenter had a slow clock, or had continued the seminar under the ID of an ended one, or the seminar's last presenter ran 0.4.0.

**Cause.** Ranks order ends. A presenter that never heard its predecessor was not told that one's rank. An ID that had once ended counted as earlier for good. Under 0.4.0 each station used the time at which it first heard the presenter.

**Fix.** A station that returns entries also sends the higher rank. An ended ID that precedes the own seminar and now ranks higher counts as later. Under 0.4.0 the rank is the time of the last summary.

**Tests.** `end_under_a_slow_clock_reaches_a_campus_that_missed_its_presenter`, `late_joiner_that_missed_the_release_follows_the_expiry` and `scenarios/series/continued-after-its-end.toml`.

**Options.** Letting each station keep the highest rank for itself needs no field, but then it outranks seminars that do go on, which hides their entries.

**Cost.** 4 bytes in a submission and 6 in a speaker's summary, only while the presenter's rank is the lower one.

**A regression.** A model on real stations found that a campus whose clock is ahead then outranked the successor of a presenter of 0.4.0. If it missed that successor's turn, it ignored the end or the expiry.
Each grant of such a presenter now gives the seminar a derived ID. Whoever names that ID has heard the same grant, so no clocks are compared. A constant rank would let any stale predecessor hide such a seminar, and was not built.
`campus_with_a_fast_clock_obeys_the_end_after_an_old_presenter` and `campus_with_a_fast_clock_follows_the_expiry_after_an_old_presenter` failed before.

A model on real stations then showed that one grant can span two seminars with one derived ID, so that the first one's end deleted the second. A repeated end and an ended predecessor therefore still use the ranks:
`repeated_end_does_not_end_the_next_seminar_of_an_old_presenter_s_grant`.

A campus with a fast clock that missed both the successor's turn and its end thus brought its entries into the next seminar. The summary dates that end on the clock of its packets, so the campus now drops its rank if the end follows the last summary that it heard:
`campus_with_a_fast_clock_follows_an_end_that_it_missed_after_an_old_presenter` failed before. A restart loses that time: `known_issue_restarted_campus_with_a_fast_clock_misses_the_end_after_an_old_presenter`.
