# A guess about the end of a seminar deleted its entries

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A lecturer that released the floor and missed a minute of a seminar that went on deleted the queue and the poll everywhere when it presented again. An outage or a restart dismissed a question that had not been sent. A state file that became readable after 16 minutes was taken for an ended seminar.

**Cause.** A timer's expiry became announced dismissals at the next presenter, which overrode stations that knew better. Which own questions belonged to the seminar was not stored, and followed any change of the floor view. A late file was judged by its age at the merge.

**Fix.** A timer only hides the seminar. It reopens when a presenter announces its ID or lists one of its entries, or when a station reports that it continued. A question that is asked without a presenter is stored as waiting. A late file is judged at the time of the process's first presenter.

**Tests.** `lecturer_that_missed_a_guest_s_talk_deletes_nothing`, `lecturer_that_missed_a_successor_deletes_nothing`, `unsent_question_outlasts_an_outage_that_hid_the_next_presenter`, `question_that_waits_for_a_presenter_outlasts_a_restart_and_the_end` and `disk_that_is_read_after_16_minutes_of_presenting_is_merged`, in `crates/lectern-proto/tests/seminars`, failed before the fix.
