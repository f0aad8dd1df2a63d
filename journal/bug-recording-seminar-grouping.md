# Restarts merged, split and added recorded seminars

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A recorder's restart between two seminars merged them, and one after End seminar added an empty seminar. A campus with an old description split a seminar in three at its lecturer's reboot.

**Cause.** An end was known only in memory, a new process took an old end for a new one, and any speaker's description counted as a title.

**Fix.** Each file stores the seminar's IDs, which decide before breaks, titles and timers. A process that first hears an ended seminar does not record those who stay on air. Only a presenter changes a presenter's title.

**Test.** `seminar_ids_decide_before_breaks_titles_and_timers`, `station_that_starts_after_the_end_does_not_record_those_who_stay_on_air`, `description_of_a_campus_that_does_not_present_splits_no_seminar`.
