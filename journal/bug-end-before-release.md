# An end that a release followed at once reached no campus

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A script ended the seminar and released the floor. The campuses kept the queue and accepted questions.

**Cause.** Only summaries carried the end, and the release stopped them.

**Fix.** The release carries a flag, and so does the summary of a holder that gave up only the role. A question that waits for a presenter stays, since it may be from after the release.

**Tests.** `end_reaches_the_campuses_if_the_presenter_leaves_at_once` and `scenarios/series/question-before-a-late-release.toml`.

**What failed.** The first version dismissed the waiting questions too, which the search found in 1 of 3,000 series.

**After a restart.** A model that read the code saw that a restarted campus ignored the holder's flag, because it no longer knew whose queue it had. It showed the ended seminar and accepted questions.
That presenter's nonce is now stored: `restarted_campus_learns_of_the_end_from_a_holder_that_gave_up_the_role` failed before.
The holder's tag cannot replace the nonce, since the flag stays set in a later seminar: `holder_s_end_removes_nothing_of_a_later_seminar_at_a_restarted_campus`.
