# After a crash, the console sent --screen-input in place of what the API had chosen

**Found by** a model that tested the console in a real browser.

**How it showed.** `PUT /api/screen` chose a clip, `off` or another PDF file with the configured one's name. After a crash the page repeated its request, and every campus saw the configured deck.

**Cause.** A restart forgets that setting. The state named only a deck, and only by its file name, so the page could not see the change.

**Fix.** `own.screen_content_id` identifies the content. If it differs after a restart, the page leaves the screen off and says so. A page that was disconnected at the `PUT` returns with the configured screen only if that was on air for its own user.

**Test.** "keeps the room's deck off air after a restart if the API had replaced it" in `tests/browser/sources.test.js`.
