# Searching series of seminars

**Problem.** No random scenario found the lost and returning entries of 0.4.0. They lasted under a minute, had one seminar, no shutdown and no clock step, and the checker followed neither replies nor titles.

**Design.** `lectern explore --series` plays turns of presenters without media. A fault has no drawn length: it starts and ends at random steps of the script, so it covers any boundary between seminars.
The checker derives each seminar's end from the users' commands and the bus's log, twice: the earliest time at which it may have ended, until which entries are owed, and the time by which it must have, from which they must be absent.

| Option for the rule of absence | Result |
|---|---|
| Always give one station no fault, and compare everything with it, as `random_histories.rs` does | That station removes a returned entry within seconds, which hides the leak. |
| Require absence for good | A presenter that missed the end has the same packets as one whose seminar went on. |
| Require it until the first presenter that may have missed the end, and follow who learned of the end through outages and disks | Chosen. It holds for any scenario, so every run checks it. |

**Do the checks see the bugs?** Each row disables one earlier fix in 593d117f, and plays seeds 1 to 300, which pass without that.

| Disabled | Failed seeds | Most frequent violation |
|---|--:|---|
| A shutdown is no user's release | 36 | The presenter lacks a question or the title |
| A timer only hides | 26 | The presenter lacks a question |
| A seminar's ID and predecessor | 38 | A question of an ended seminar is shown |
| Campuses return replies | 18 | The presenter lacks a reply |
| Campuses refuse an empty or replaced title | 4 | The presenter lacks the title |
| Campuses return a poll's phase | 4 | A removed poll is shown |
| A witness of the end returns removals | 12 | A removed reply is shown |
| A question waits for the next presenter | 17 | An accepted question is never delivered |
| A clock's correction dates the disk again | 2 | The presenter lacks a question |

**What it found.** With the checker's own false alarms, 81 of the first 1,500 seeds failed, then 30 of 2,000, 9 of 3,000 and 17 of 8,000 as fixes followed. `bug-question-closed-after-end.md`,
`bug-replaced-poll-returns.md`, `bug-reboot-reopens-seminar.md`, `bug-timeout-missed.md`, `bug-seminar-rank.md`, `bug-stale-title.md` and `bug-late-question.md` have them.

**What the checker had to learn.** Its rules assumed that no timer ever ran out. A question is no longer due while its asker hides it after a real end.
A first version also excused every entry that a process hides after a timeout in its outage, or after any forward step of its clock. A model's review showed that this loosened `poll_tally`.
Such a run now fails for a delivered question or a counted answer, and the message names the cause. The table above was measured before that change.

**Not covered.** Old and cloned disks, shared names, stations of 0.4.0, classrooms and recordings. The three new actions do not run on real processes.

**Result.** 83 of 20,000 new seeds failed. Most of these were not traced one by one.

**A second pass** traced some of the failures in seeds 1,000,000 to 1,008,000 and fixed five causes: `bug-question-closed-after-end.md` has two, and `bug-repeated-end-hides-seminar.md`, `bug-restarts-shorten-idle-time.md` and `bug-stale-title.md` one each.
47 of 10,000 new seeds then failed, so the rate did not measurably fall. Most are a station that hides a seminar after an outage or under a wrong clock. `indistinguishable_runs.rs` shows that it has the same packets as where it must.
The older polls that were traced had skewed clocks or presenters that never heard each other, and are not fixed: `known_issue_skewed_clocks_order_two_polls_that_never_met`.
A question whose acknowledgement an outage hid is sent again in the next seminar, since only a guess could dismiss it: `known_issue_unacknowledged_question_enters_the_next_seminar`.
