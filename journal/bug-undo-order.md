# Undo restored a question in the wrong position

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** With a hand and three questions queued, the presenter removed the first question, the hand was lowered, and Undo put the question second.

**Cause.** The history stored indices of a queue that had since lost entries.

**Fix.** A question returns behind the last one that preceded it.

**Tests.** `undo_restores_the_order_after_an_earlier_entry_has_left` failed before the fix.
