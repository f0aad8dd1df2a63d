# Restarts merged, split and added recorded seminars

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A recorder's restart between two seminars merged them, and one after End seminar added an empty seminar. A campus with an old description split a seminar in three at its lecturer's reboot.

**Cause.** An end was known only in memory, a new process took an old end for a new one, and any speaker's description counted as a title.

**Fix.** Each file stores the seminar's IDs, which decide before breaks, titles and timers. A process that first hears an ended seminar does not record those who stay on air. Only a presenter changes a presenter's title.

**Test.** `seminar_ids_decide_before_breaks_titles_and_timers`, `station_that_starts_after_the_end_does_not_record_those_who_stay_on_air`, `description_of_a_campus_that_does_not_present_splits_no_seminar`.

## An end by a user was taken for a timer's guess

A model that tested this fix found two seminars listed as one, although the recorder had heard **End seminar**: a campus that missed the end carried the old ID into the next seminar, and files of one ID
were joined across any end. An end now stores whether a user commanded it, and files that follow such an end are not joined to those before it. The first version compared times only, so a second campus's clock split one seminar (`end_on_the_clock_of_another_campus_splits_no_seminar`). The test is `seminar_continues_under_its_id_after_a_timer_but_not_after_a_users_end`.

## A missed end, and a clock that is days off

The same model found two more.

- A recorder that missed **End seminar** took the next ID for another one of its seminar, so the two were listed as one, although 0.4.0 told them apart by the break and the title. IDs that are only related no longer
  outweigh those. The test is `related_ids_do_not_outweigh_a_break_with_a_new_title`. The cost: a spare computer with an empty disk that continues a crashed lecturer's seminar after 30 s, under another title, starts a new
  recorded seminar, as in 0.4.0. The recorder receives the same packets in both runs, and a wrong join would send two seminars as one video. `known_issue_spare_computer_with_another_title_splits_its_seminar` has the same files as that test, and the other expectation.
- A recorder that booted in mid-turn with its clock three days behind listed the seminar twice. It now dates the turn just after that turn's earlier file (`turn_continues_after_its_earlier_file_if_the_clock_is_days_behind_but_not_ahead`).
  The first version did so for a clock that is ahead too, and a second tester showed that this backdated the next seminar of a speaker who stayed on air for days.
  Joining the files afterwards cannot tell their order if the clock was behind. So the recorder compares the clock with the seminar's earlier files as soon as it knows the ID
  (`new_turn_continues_after_its_seminar_if_the_clock_is_days_behind`).
  After a clock that was ahead the order is right, so the list joins files of one ID and title across other seminars, unless an end was heard
  (`clock_that_is_days_off_between_two_turns_splits_no_seminar`, `seminar_continues_on_a_clock_that_is_days_ahead_unless_it_ended_or_has_another_title`).
- Under a presenter of 0.4.0, each recording process derived an ID of its own, so a restart split the seminar, and a missed end joined two. Such an ID is no longer stored, and the files are grouped as 0.4.0 did
  (`ids_that_two_processes_assumed_for_an_old_presenter_split_no_seminar`).

## The start of a turn stayed on the wrong clock

A model that tested that fix found the first 5 s of a turn in the next seminar's video. Nobody presented at the recorder's restart, so the ID came after the first write, and that file stayed three days before its seminar with no ID.
Storing the ID in it would have put it at the start of the seminar. The recorder now changes the name and the header of each file that it has written since it last knew a seminar (`file_from_before_the_id_was_known_moves_with_its_seminar`).

The same model saw a seminar of 21 s listed as 72 h, all of them lost. A gap of over a day between two files of one seminar now counts as 5 s, as it does when the clock is behind (`step_of_the_clock_is_not_listed_as_days_of_outage`).
The cost: a recorder that is really off for over a day of one seminar writes the same files, so that outage is also listed as 5 s.
