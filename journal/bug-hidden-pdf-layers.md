# Hidden PDF layers went on air

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A layer for printing only, and one that followed a stale entry in `/OFF`, were drawn.

**Cause.** poppler 22.12 ignores a layer's usage, and stops reading `/OFF` at an unknown reference.

**Fix.** The renderer computes the hidden layers, and gives poppler an incremental update of the file with a plain list. A layer whose view state is off is hidden with or without `/AS`. One deck was also checked in 12 forms: with and without object streams and linearization, and unencrypted or encrypted in revisions 4 and 6.

**Test.** `layer_is_drawn_only_if_a_viewer_shows_it`.
