# Entries entered a later seminar

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A campus that was off or in a fade at **End seminar** brought its questions, replies and poll into the next one. A reservation outlasted its seminar. Questions were accepted after the end once the presenter had left. A presenter that restarted or was paused after the end started a seminar. A campus that was paused for 16 minutes returned a seminar that had timed out.

**Cause.** Nothing named the seminar of an entry. A missed end was detected only within one grant and one process. The refusal read the live flag, and the 15 minutes started when the station noticed the loss.

**Fix.** Each seminar has an ID, a rank and a predecessor ([protocol](../docs/protocol-seminars.md)), and each submission names its seminar. The presenter also announces when the predecessor ended, so a question from an outage goes to the seminar in which it was asked. The 15 minutes count from the last summary.

**Tests.** Those of `lifetime.rs` in `crates/lectern-proto/tests/seminars`. The ones for a missed end, the refusal, the restart, the pauses and the reservation failed before the fix. `random_histories.rs` checks series of seminars against the users' commands, and failed before it too. `migration.rs` opens state files that 0.4.0 wrote.

**Options.** A first design had five relations between seminars, four snapshots, 16 remembered IDs and a report of the end from witnesses. One snapshot and two relations suffice: a timeout needs no announcement, because every station has its own. A report of the end would have made a stale presenter drop what was entered since, so a witness returns the single removals instead.

**What failed.** A second model tested the first version on real stations, and found these faults in it.

| Fault | Fix |
|---|---|
| A presenter that returned with its own ended seminar deleted the next one. | An end that precedes the running seminar is ignored, and that of another ID only hides. |
| A presenter that was shut down after the end started no seminar at its user's next request. | Only a crash, a pause or a cut link keeps the end. |
| A former presenter announced another's end. | That end cancels its interrupted role. |
| A seminar that a stale presenter continued stayed marked as ended, so a classroom deleted each vote. | The mark is cleared. |
| A seminar under a slow clock ranked before its predecessor. | The last known end orders them too. |
| Under a presenter of 0.4.0, each process drew its own ID. | The ID follows from the grant. |
| A backup, an upgraded file or a speaker without echoes reopened an expired seminar. | None of them counts as having heard the seminar go on. |

**A limit.** If the next presenter and a campus both missed the end, their disks and packets are the same as after a crash, so the entries stay: `end_that_everyone_missed_looks_like_a_lost_disk` plays the pair.

**Open.** A station of 0.4.0 names no seminar, so one that missed a timer's end reopens that seminar when it submits. Refusing it would lose the entries of a seminar that did go on: `known_issue_station_of_0_4_0_that_missed_a_timer_s_end_brings_its_question_back`. `untagged_question_after_an_expiry_looks_like_one_of_a_seminar_that_went_on` plays the pair.

**Cost.** A presenter's summary grows by 12 to 33 bytes, another holder's by 7 to 11, and a submission by 5 to 9.
