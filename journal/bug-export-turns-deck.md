# An export of images turned the deck to page 1

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A pause after the first file of an export put page 1 on air for good.

**Cause.** The station opened the unfinished directory, and clamped the position.

**Fix.** A version that lacks the current page waits for 10 s. The chosen page is remembered beyond that, so a later version returns to it.

**Test.** `unfinished_export_does_not_turn_the_deck`.
