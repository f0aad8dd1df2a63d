# An end that a release followed at once reached no campus

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A script ended the seminar and released the floor. The campuses kept the queue and accepted questions.

**Cause.** Only summaries carried the end, and the release stopped them.

**Fix.** The release carries a flag, and so does the summary of a holder that gave up only the role. A question that waits for a presenter stays, since it may be from after the release.

**Tests.** `end_reaches_the_campuses_if_the_presenter_leaves_at_once` and `scenarios/series/question-before-a-late-release.toml`.

**What failed.** The first version dismissed the waiting questions too, which the search found in 1 of 3,000 series.
