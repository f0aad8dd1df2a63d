# A closed deck's page stayed on air

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** With a screen input that had no picture, a closed deck's page was sent without end, also to stations that started later.

**Cause.** Only the next frame replaced a picture, and none came.

**Fix.** The driver records which producer's picture is on air. If it is replaced and no successor has a picture within 0.6 s, checked twice a second, the source is no longer announced until one has. Withdrawing at once would have put a gap in every change of source. The rule covers the camera too.

**Test.** `closed_deck_leaves_the_air_while_the_screen_input_has_no_picture`.
