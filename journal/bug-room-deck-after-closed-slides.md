# The room's deck went on air when a clip ended

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After Close slides under a clip, the end of the clip or a reload put page 1 of `--screen-input` on air.

**Cause.** The page remembered that a deck had been interrupted, not which one, and the station had opened its own in the meantime.

**Fix.** The page remembers the deck, and asks the station for the open one before it returns to it. If they differ, the screen goes off.

**Test.** "keeps the room's deck off air when the slides are closed under a clip" in `tests/browser/sources.test.js`.
