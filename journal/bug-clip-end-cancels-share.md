# The end of a clip cancelled a share

**Found by** a model that tested the console in a real browser.

**How it showed.** A clip ended while the screen picker was open. The picked screen was not shared, with no notice.

**Cause.** The end of a clip returned to the slides, which cancels any pending start of the screen.

**Fix.** The clip's last picture stays until that start has finished.

**Test.** "shares a screen that is picked after the end of a clip" in `tests/browser/sources.test.js`.
