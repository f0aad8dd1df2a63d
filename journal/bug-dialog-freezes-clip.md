# Decline all froze a clip with no banner

**Found by** a model that tested the fixes in a real browser.

**How it showed.** While the confirmation was open for 6 s, every campus showed one frame of a playing clip as live.

**Cause.** `confirm()` blocks the thread that reads a clip's pictures. The heartbeat came from a worker, and the clip's sound counted as activity too.

**Fix.** The confirmation is a dialog of the page. Each heartbeat passes the main thread, and sound no longer counts, so any other stall gets the banner.

**Test.** "declines all waiting questions from a dialog that does not block the page" in `tests/browser/classroom.test.js`, and "marks a clip whose page hangs while its sound goes on" in `sources.test.js`.
