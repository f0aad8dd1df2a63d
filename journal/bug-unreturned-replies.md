# A successor never got the replies, the phase or the dismissals that it missed

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A reply was lost everywhere, or stations differed for good. An older disk pushed the newest reply out of the list. A published poll was open again and counted new answers. A dismissed question returned. A result that a successor published early lacked counted answers.

**Cause.** No submission carried replies, and each announced list moved to the end of the own one. A phase or a dismissal only accompanied other submissions. A result was frozen at its publication.

**Fix.** Replies merge by their neighbors, so they need no rank and keep their encoding. They, the phase and dismissals are reasons to transmit after the relay's backoff. A result follows the tally. The checker's `silent_receivers` allows these returns.

**Tests.** `campus_returns_the_replies_that_a_successor_missed_in_order`, `campus_returns_the_phase_that_a_successor_missed` and `campus_returns_the_dismissal_that_a_successor_missed`, in `crates/lectern-proto/tests/seminars`, failed before the fix. So did `published_result_includes_answers_that_return_afterwards`.

**Two promises conflict.** `silent_receivers` let a campus transmit only its user's entries, counted answers and delivered questions. Take two runs in which a successor is off, and the presenter then crashes. In one, it first replies and closes the poll. While the campus is silent, the successor has the same disk and receives the same packets in both, so in one of them it lacks the reply and counts answers to a closed poll. `successor_cannot_tell_what_it_missed_unless_a_campus_transmits` plays the pair. We keep the data, and widened `silent_receivers`. A campus still sends nothing before its user has used the channel.

**What failed.** The first check also excused a station that merely lacked an inherited entry; it now needs a removal or an end. Two lists without a common reply have no order by neighbors, so a successor that had missed 20 replaced the newest. A station now remembers which replies newer ones displaced. A model on real stations found that a restart forgot that, so it is stored: `restarted_campus_keeps_the_newest_replies`.

**Open.** A station that joined after those replies were displaced cannot order two lists without a common reply: `known_issue_late_joiner_takes_replies_from_before_its_20_for_newer`. A rank for each reply would, but the largest reply already fills a submission.
