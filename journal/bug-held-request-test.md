# A browser test failed now and then

**Found by** a model that ran the whole test suite.

**How it showed.** The notice "Mark the area again" never appeared, in 1 of 48 runs on a busy host.

**Cause.** The test held a page turn with `page.route`, and pressed the key at once. In the failed run the station was at page 2, so the request had missed the handler, and the console was right to accept the area.

**Fix.** The test holds the request inside the page, by wrapping `fetch`. Its steps and assertions are unchanged.

**Test.** "keeps a drag that starts before a new slide is on air" in `tests/browser/slips.test.js`.
