# A longer delay was offered in ordinary rain

**Found by** a model that used 0.4.0.

**How it showed.** The offer appeared 3 s into a seminar, covered a quarter of the slide, and stayed at 2% of loss.

**Cause.** The ratio was taken over however little audio had been heard, and the offer ended only under 1.5%, which is about what rain costs.

**Fix.** It needs 4.5% of a whole minute, ends under 3.5%, and lies below the stage.

**Test.** Two cases in `playout-delay.test.js`.
