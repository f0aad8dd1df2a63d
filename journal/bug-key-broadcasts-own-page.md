# A key for another speaker's slides broadcast a page of the own deck

**Found by** a model that tested the console in a real browser.

**How it showed.** A lecturer handed over, stayed on air, and pressed End to return to the successor's live slide. Its own deck jumped to its last page, which every campus could then read.

**Cause.** The own deck's buttons had the keys whenever the floor was requested, whatever the stage showed.

**Fix.** They have no keys while the stage shows another speaker, unless this station presents and that speaker's slide is live. The buttons still work.

**Test.** "turns no page of its own deck with a key after a hand-over" in `tests/browser/sources.test.js`.
