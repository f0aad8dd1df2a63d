# The end of a clip cancelled a share

**Found by** a model that tested the console in a real browser.

**How it showed.** A clip ended while the screen picker was open. The picked screen was not shared, with no notice.

**Cause.** The end of a clip returned to the slides, which cancels any pending start of the screen.

**Fix.** At the clip's end the slides return, or the screen goes off, without cancelling the picker.

**What failed.** The first fix kept the clip until the start had finished. A model that read it saw that a picker which nobody answers then keeps the ended clip on air without a limit, and Chromium confirmed that.

**Test.** "returns to the slides at the end of a clip, and shares a screen that is picked after it" in `tests/browser/sources.test.js`.
