# A wrong wall clock after a reboot lost a seminar, or brought one back

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A clock that was an hour ahead for a second lost the presenter's queue, replies and poll. One that was behind put yesterday's entries into today's seminar, and let an older poll replace the open one after a resumption.

**Cause.** The age of the stored state and the ranks of polls came from the wall clock at the start of the process.

**Fix.** The station follows each step of the clock, and judges the stored state again for 15 minutes. A rebooted campus also compares its deadline with the presenter's rank, which is another clock. The checkpoint names the poll that the presenter opened.

**Tests.** Those of `wall_clocks.rs` in `crates/lectern-proto/tests/seminars`. They failed with the second judgement, the comparison with the rank and the resumed poll taken out.

**Open.** If a presenter's clock stays behind, it never heard the previous poll, and its role ends before a campus returns that poll, the older one wins: `known_issue_poll_of_a_slow_clock_yields_to_an_older_one_after_its_role_has_ended`. Announcing a poll's age instead of a time should fix it, and was not tried.
