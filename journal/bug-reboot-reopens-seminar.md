# A wall clock brought an expired seminar back, or kept a running one hidden

**Found by.** A model's search of random series of seminars and, independently, a model on real stations.

**How it showed.** A campus rebooted with a clock that was behind, or stepped its clock later, and returned an expired seminar's entries to everyone. A presenter whose clock was about 15 minutes ahead did not get its seminar back at the correction.

**Cause.** An age from the wall clock counted as proof that the station had missed no idle time. A second judgment of the file reopened the seminar without asking what presenters had announced since. A timer from the file that ran out after the boot counted as an end that the process had seen.

**Fix.** A reboot counts as 45 s without a speaker. The second judgment follows the presenter's lineage, unless this process drew that itself. Only an end after the first presenter counts.

**Tests.** `rebooted_campus_brings_nothing_of_an_expired_seminar_at_any_clock_step` and `correction_of_a_clock_reopens_a_seminar_that_timed_out_just_after_the_boot`.

**Open.** A rebooted station takes a presenter's rank for a second opinion on its own clock. The search found that a presenter whose clock is ahead, and who never knew the seminar, then makes it hide its entries.
That took a difference of 45 s after a release, and now takes 15 minutes: `scenarios/series/reboot-after-a-release.toml`. Beyond that, the station has the same disk and packets as one that was off for long and whose clock is behind,
which would return last week's seminar at every boot. The entries stay on its disk: `known_issue_rebooted_campus_hides_its_seminar_from_a_presenter_whose_clock_is_ahead`. `presenter_whose_clock_is_ahead_looks_like_a_long_downtime` plays both runs.
