# A student's withdrawal acted as the operator's

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** At a presenter's station, Undo put the withdrawn question back on air. After a restart, a withdrawal sent the operator's stored questions. During a shutdown it answered 200 and was dropped, and a kill after its 200 could put the question on air.

**Cause.** The classroom used the operator's command to dismiss a question, ignored its refusal, and waited only for its own file.

**Fix.** The station has a withdrawal for students, which removes the question from the undo history and sends nothing but itself. A refusal reaches the student, whose entry then stays, and the response waits for both files.

**Test.** `undo_restores_what_the_presenter_removed_and_nothing_that_a_student_withdrew`, `withdrawal_after_a_restart_sends_nothing_of_the_operator` and `end_of_the_seminar_closes_questions_on_the_disk_and_a_shutdown_drops_no_withdrawal`. For the kill, `withdrawal_is_not_confirmed_as_stored_before_the_station_has_stored_it` makes only the station's file fail.
