# The classroom did not know which seminar its entries belonged to

**Found by** three models that tested 0.4.0 from outside.

**How it showed.** An outage of 50 s closed the waiting questions for good. An end that no open page observed, or that the station missed, left the votes on the disk and the questions waiting in the next seminar.

**Cause.** The records followed the station only when a client read them, and then by a count of ends that a timer's guess also raised and that was not stored.

**Fix.** They follow it five times a second. Each waiting question and the votes store their seminar's ID. A question is closed while that seminar is not running, and for good only once a user has ended it.

A model that tested this fix found two new losses. Votes were deleted at once while a presenter that had missed an end continued the ended seminar, so they are now deleted only while it is not running. Under a presenter of 0.4.0 a station draws the ID itself, and a listener drew another after a restart, which closed the waiting questions. A student's question now makes the station store its seminar (`listener_with_a_waiting_student_knows_its_seminar_after_a_restart`).

**Test.** The tests in `classroom/questions/tests.rs`, `votes_are_deleted_when_the_station_learns_of_an_end_that_it_missed` and `end_of_the_seminar_closes_questions_on_the_disk_and_a_shutdown_drops_no_withdrawal`.
