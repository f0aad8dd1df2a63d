# A question of the next seminar was dismissed

**Found by.** A model's search of random series of seminars and, independently, a model on real stations.

**How it showed.** A question that was asked after **End seminar** was dismissed unsent, if the next presenter had restarted or the asker had a cut of a few seconds. A presenter that ended its seminar with a cut uplink later removed a question from its successor's queue.

**Cause.** A stored or late-heard end was dated at the time at which the station learned of it. A presenter counted as heard for 7 s of silence. A presenter went on accepting submissions after its end, only to dismiss them, and returned those dismissals.

**Fix.** An end is dated by the last time at which the seminar is known to have run, and by arrival times. A question waits unless a summary arrived in the last 0.5 s. An ended presenter ignores submissions.

**Tests.** `question_from_after_the_end_outlasts_a_restart_of_the_next_presenter`, `question_from_a_short_cut_joins_the_seminar_that_has_begun` and `presenter_that_has_ended_its_seminar_dismisses_no_question_of_the_next`. The last is also `scenarios/regressions/state_sync-8011753.toml`, from an earlier search.

**Later finds.** Each test failed before its fix.

| Fault | Found by | Fix | Test |
|---|---|---|---|
| That fix left a restarted presenter without the time, so a question from an outage before the end entered the next seminar. | A model on real stations | The end's age is stored. | `restarted_presenter_closes_a_question_from_before_the_end` |
| A campus that had just started asked, and then heard an end from before that. The question was dismissed unsent. | A model on real stations, and series seed 1004632 | An end spares waiting questions. An ended presenter announces the end's time, which closes only earlier ones. | `question_that_waits_for_a_presenter_outlasts_a_repeated_end`, `end_closes_only_the_questions_of_an_outage_that_preceded_it` |
| A successor's time of the end was late by two channel delays, and closed a question from 0.4 s after it. | Series seed 1005942 | A time from a packet counts as 1 s earlier. | `question_from_just_after_the_end_joins_the_seminar_of_a_successor` |
| A question joined a seminar through a summary that was already in flight, and expired with it unsent. | Series seed 2002512 | It waits for a summary that arrives 1 s later. | `summary_from_before_a_question_does_not_make_it_expire` |
| Once an end spared waiting questions, one from before it entered the next seminar if its campus had restarted, or had started in the outage. | A model on real stations | Every waiting question has a time, and its age is stored. | `end_closes_the_earlier_question_of_a_restarted_campus`, `end_closes_the_earlier_question_of_a_campus_that_started_in_its_outage`, `end_closes_the_question_of_a_campus_that_rebooted_before_it` |

**Cost.** A question from an outage in the last second before the end enters the next seminar.

**Open.** After a reboot only the wall clock could date the end, and one that is behind would close questions of the next seminar. So the question is kept:
`known_issue_question_from_before_the_end_joins_the_seminar_of_a_rebooted_presenter`.
The same holds for the question's own time if its campus reboots after the end: `known_issue_question_of_a_rebooted_campus_outlasts_the_end`.
