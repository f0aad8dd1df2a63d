# A mirrored clip went on air unmirrored

**Found by** a model that tested the console in Chromium.

**How it showed.** The lecturer's player mirrored an MP4 file as its display matrix says. Other campuses got the stored picture, so text was backwards.

**Cause.** The page copied the planes of a frame that had no rotation, and ignored its `flip`.

**Fix.** A flipped frame is drawn, as a rotated one is.

**Test.** "sends a mirrored clip as its player shows it" in `tests/browser/film.test.js`.
