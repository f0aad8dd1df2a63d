# A key for another speaker's slides broadcast a page of the own deck

**Found by** a model that tested the console in a real browser.

**How it showed.** A lecturer handed over, stayed on air, and pressed End to return to the successor's live slide. Its own deck jumped to its last page, which every campus could then read.

**Cause.** The own deck's buttons had the keys whenever the floor was requested, whatever the stage showed.

**Fix.** They have no keys while the stage shows another speaker, unless this station presents and the user has not gone back in that speaker's slides. The buttons still work.
A model that tested the first fix found three gaps. A number and Enter still turned the own deck. Space was no longer cancelled, so it pressed a focused button such as Mic. A presenter got the keys back as soon as it reached the live slide, so one more press broadcast a page.
It also noted that a guest who opened slides while another station presented had no slide keys at all, and no `T`. Slides that a tab's user has opened or shown since the station last presented now keep the keys, and `T` always works.

**Test.** "turns no page of its own deck with a key after a hand-over, until it opens slides again" and "... after going back in another speaker's slides" in `tests/browser/sources.test.js`.
