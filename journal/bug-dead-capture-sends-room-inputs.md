# A dead capture put the room's inputs on air

**Found by** a model that tested the fixes in a real browser.

**How it showed.** After 29 s without a network, or with the station's host off, the repeated request sent `--audio-input` and `--screen-input` for 16 to 18 s in place of the laptop's microphone and desktop.

**Cause.** The capture's socket waited in TCP's backoff and looked open, so the page listed its medium. A request could not say that it meant the capture.

**Fix.** A request names the media that its client captures, and the station adds those only while a capture is connected. A page replaces a capture's connection when the station's state has lacked it for a second. Trusting that state alone was rejected, because it is older than the request.

**Test.** "are not replaced by the room's microphone while their connection is dead and looks open" in `tests/browser/two-browsers.test.js`.
