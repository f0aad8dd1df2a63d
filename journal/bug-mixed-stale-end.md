# Beside 0.4.0, an old end deleted a later seminar, and a missed end kept replies

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A presenter that had lost power after **End seminar** announced that end again after another seminar had begun. A campus of 0.4.0 obeyed it, and later removed that seminar's questions everywhere. Under a presenter of 0.4.0, a cut across an end and a start left the old replies.

**Cause.** Release 0.4.0 cannot tell which seminar an end belongs to. A station kept such a presenter's old items when its count of ends changed, and they reopened the seminar.

**Fix.** An end from an earlier grant uses a flag that 0.4.0 does not read. A change of the count discards the items.

**Tests.** `end_from_an_earlier_grant_is_hidden_from_an_old_station_and_dismisses_nothing` and `campus_that_missed_the_end_drops_the_replies`.

**Cost.** A campus of 0.4.0 does not show such a repeated end. Its questions wait until the next seminar: `known_issue_campus_of_0_4_0_does_not_show_a_repeated_end`.
The presenter hears the same whether or not such campuses hold a later seminar, which the flag would delete: `end_that_an_old_campus_must_ignore_looks_like_one_that_it_must_show`.

**Regression.** A model on real stations found that a lecturer that heard such a presenter's end, and stopped before its release, stored the rank of its first hearing. A campus that had missed the end then continued the seminar.
The end now raises the rank too: `lecturer_that_stopped_after_an_old_presenter_s_end_names_it_to_a_campus` failed before.
