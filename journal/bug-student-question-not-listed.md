# A student's page never listed a question after a short outage

**Found by** a model that tested the classroom in a real browser.

**How it showed.** The network dropped just after a question was sent. The page showed no status, call or Withdraw until a reload.

**Cause.** It polled only while its last list had an entry.

**Fix.** It also polls after a failed request, until one succeeds.

**Test.** "lists a question after the request for the list has failed" in `tests/browser/classroom-status.test.js`.
