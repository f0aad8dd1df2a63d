# An upload took the air after the user had chosen something else

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Slides that were switched off during their upload, or replaced by a clip, went on air when the upload ended.

**Cause.** The page cancelled only its own steps, and the station adds an upload to the floor request.

**Fix.** A later choice aborts the request, and the station discards an upload whose client has left before its files were checked. Ordering captures with the station's other selections was rejected: a reconnecting capture would have discarded the deck that a restart restores. The first version also cancelled an upload at the end of a clip, which a tester found: that is no choice of the user, and no longer does.

**Test.** "opens slides whose upload outlasts a clip", `upload_whose_client_has_left_does_not_go_on_air`, and "keeps a clip on air that is opened during a slow upload" in `tests/browser/sources.test.js`.
