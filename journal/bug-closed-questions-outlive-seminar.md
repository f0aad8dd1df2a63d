# Closed questions were listed in later seminars

**Found by** a model that tested 0.4.0 in a browser.

**How it showed.** The console and a student's page listed their closed questions several seminars later. On the console, "Answered" turned into "Closed" at the end.

**Cause.** The station keeps its closed questions for an undo, and the classroom keeps them so that a student who returns finds the reply. The pages listed all of them.

**Fix.** A browser remembers the closed questions that it has seen at an end. The console hides them at once, and a student's page when the next seminar begins. A browser that missed the end lists them until the next one. Deleting them at the station was rejected, because that student would never get the reply.

**Test.** "tells students of the end while the lecturer stays on air, and keeps no question for the next" in `tests/browser/classroom-status.test.js`.
