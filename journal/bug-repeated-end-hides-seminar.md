# A presenter repeated its end over a later seminar

**Found by.** A model's search of random series of seminars: 6 of 20,000.

**How it showed.** A presenter crashed after **End seminar**, and returned after another seminar had begun. It showed an ended seminar while the campuses showed a queue, and their questions waited until its user started one.

**Cause.** The campuses ignored the stale end and submitted nothing, so the presenter never learned of the later seminar.

**Fix.** A campus treats its questions as orphans, and submits its tag and rank if it has any entry. A presenter that repeats an end then starts a seminar, which the later one continues.
An end under the grant in which the user gave it is never undone this way, so a campus with a wrong rank cannot overrule the button.

**Tests.** `presenter_that_repeats_an_end_joins_a_later_seminar` and `campuses_return_their_queue_under_a_repeated_end` failed before.

**Cost.** A campus that missed the end of the later seminar makes the presenter start one too, as a model showed on real stations: `known_issue_campus_that_missed_a_later_end_undoes_a_repeated_one`.
The fix stays, because the old bug needed no outage and hid a running seminar's queue from its presenter. A presenter that has heard the later end starts a seminar too.
It gets the same packets as when the later presenter crashed, as `later_seminar_whose_end_a_campus_missed_looks_like_a_running_one` shows.
Campuses whose users have not used the channel since a restart submit nothing, and still show their poll and replies under the repeated end.

**The title.** Stations that heard the later end removed its questions, replies and poll again, but its title stayed everywhere. They now store its checksum and rank, and offer a deletion when a presenter inherits it under an ID of that seminar.
`station_that_heard_a_later_end_removes_its_returned_title` failed before. `title_of_an_ended_seminar_stays_if_a_presenter_enters_it_again` guards the other side. The result is the empty seminar that a presenter starts if it has heard that end.

**Not built.** A station that heard the end could tell the presenter before it starts one. It cannot know that a campus missed the end, so it would transmit with nothing to return, against `silent_receivers`. Ending the new seminar afterwards would delete questions without a user's command.
