# Under a presenter of 0.4.0, a campus kept the replies and the title of an ended seminar

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** An upgraded campus missed the end. It showed the old title and replies throughout the next seminar, and spread them if it got the role.

**Cause.** Such a presenter names no predecessor, and a campus keeps what a presenter lacks.

**Fix.** A presenter that lists the dismissal of a replied question was there for the reply. If it has dropped that and every other entry, the campus hides its replies and its title.
It does not hide the whole seminar, which would take along a question that it has asked since the first summary.

**Test.** `old_presenter_that_dropped_the_replies_shows_the_end_to_a_campus_that_missed_it` failed before.

**Regression.** A model on real stations showed that a presenter can also have such a dismissal from a campus, without the reply. Its next grant then looked like an end.
A reply that the last presenter lacked no longer counts: `old_presenter_that_missed_a_reply_shows_no_end_under_its_next_grant` failed before.
A campus stores which replies those are: `campus_that_restarts_between_two_old_grants_keeps_a_reply_that_the_first_missed` failed before.
One that first hears the presenter when it already has the dismissal receives what it would after an end, and hides the reply: `known_issue_late_campus_hides_a_reply_that_an_old_presenter_missed`.

**Open.** A seminar without a reply leaves no such trace, since **Clear** also dismisses every question. Its title stays until the presenter sets one:
`known_issue_campus_that_missed_the_end_keeps_its_title_under_an_old_presenter`.
