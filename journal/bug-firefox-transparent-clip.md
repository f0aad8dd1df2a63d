# Firefox sent a transparent clip over black

**Found by** a model that tested the fixes in a real browser.

**How it showed.** Black writing on a transparent background was a black screen at every campus. Release 0.4.0 sent it over white.

**Cause.** The canvas that reads a clip in Firefox is opaque, and starts black.

**Fix.** It is filled with white before each picture.

**Test.** `tests/browser/firefox.test.js`.
