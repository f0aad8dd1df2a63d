# An older poll replaced that of a presenter with a slow clock

**Found by.** A model that reviewed the ranks of polls.

**How it showed.** A presenter with a slow clock that had never heard the previous poll opened one. After its role had ended, a campus returned the previous poll, which replaced it.

**Cause.** Outside the role in which a poll was opened, only wall clocks ordered two polls that did not know each other.

**Fix.** For 15 minutes a presenter announces a time before the opening, on the clock of its packets. A campus compares that with the time by which it had its own poll. Both times outlast a restart.

**Tests.** `poll_of_a_slow_clock_stays_the_newest_after_its_role_has_ended` and `poll_of_a_slow_clock_stays_the_newest_after_a_restart`.

**Open.** After a reboot only the wrong wall clock could date the poll: `known_issue_poll_of_a_slow_clock_yields_to_an_older_one_after_a_reboot`. `poll_of_a_slow_clock_looks_like_an_older_one_after_a_reboot` plays two runs with opposite orders and the same disks and packets. The time is also not sent after 15 minutes, because a packet's clock wraps.

**Cost.** 6 bytes in each summary, after a hand-over within 15 minutes of a poll's opening.

**Also found** by a model's search of series: a slow clock's open poll was replaced by a removed one of an earlier seminar. A station that adopts a new poll now ranks it above its earlier polls too: `scenarios/series/slow-clock-after-an-expiry.toml`.
