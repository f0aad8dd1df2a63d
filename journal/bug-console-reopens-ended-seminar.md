# A restart after End seminar started another seminar

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** The open console requested the floor and the role again.

**Cause.** Its saved request did not know of the end.

**Fix.** After the end the page waits for Go on air again, which does not take the role.

**Test.** "does not reopen an ended seminar after a restart" in `tests/browser/sources.test.js`.
