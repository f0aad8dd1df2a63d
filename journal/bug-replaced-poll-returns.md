# A replaced poll returned after the end of a seminar

**Found by.** A model's search of random series of seminars and, independently, a model on real stations.

**How it showed.** A campus missed a second poll and the end, and then presented. Every station showed the first poll again, open.

**Cause.** A station without a current poll adopted any poll.

**Fix.** A poll that the station saw replaced is adopted as removed, and that removal is returned. A poll names its predecessor also across seminars. **End seminar** also records the removal of the replies that newer ones had displaced.

**Tests.** `replaced_poll_stays_removed_after_the_end`, and `poll-before-an-unknown-one` and `replaced-poll-is-offered` in `scenarios/series`.

**What failed.** The first fix covered only a station with no poll at all. The search then found the same through an expired poll that reopens, through an offer, and behind a poll that had just been adopted as removed.
It also hid an unknown poll that ranked below the last one. A model on real stations showed that one fast clock then hid the next seminar's open poll, so that rule is gone:
`poll_of_an_earlier_seminar_with_a_fast_clock_hides_no_later_one`.
