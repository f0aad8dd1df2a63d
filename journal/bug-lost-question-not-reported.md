# A student was not told of a question that a quick restart lost

**Found by** a model, from an occasional failure of the classroom's restart test in CI.

**How it showed.** After a restart without the classroom's file, the question vanished from the student's page with no notice.

**Cause.** The page takes a missing question for a withdrawal in another tab unless it has reconnected. A poll could reach the new process before the reconnection, while the last state was still recent enough to count as connected.
The test had a race of its own: it removed the file under the running station, which writes a missing file again within a second. That explained the failure first, but the test failed once more without it.

**Fix.** A closed connection counts too. The test removes the file while the station is down.

**Test.** "keeps its certificate across a restart, and the page returns and reports a question that was lost with the disk" in `tests/browser/classroom.test.js`. It meets the race only in some runs. With the restart timed just before a poll, it failed 2 of 2 runs without the fix, and passed 3 of 3 with it.
