# Viewers lost the shown pages, their position and the focus areas

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A fall of the slot's capacity, or a quick restart on page 1, emptied the list of shown pages. The first also removed the focus areas. A viewer on an earlier slide returned to live when the lecturer passed it or restarted.

**Cause.** No identity of a deck outlasted its encoding, so receivers guessed, and could also give a revised deck the old pages.

**Fix.** Each keyframe of a page has 40 more bytes, which name the deck's files. A turn has no room for a field that 0.4.0 would skip, so they are an SEI message. Keeping the deck ID was rejected, because receivers free old objects by it. Another encoding of the page on air keeps its scene. The ID that a page sees comes from the grant: a counter, which was tried first, repeated after the viewer's station restarted, and an old slide then covered the next seminar. The guess remains for senders of 0.4.0.

**Test.** `shown_pages_outlast_a_restart_on_the_first_page_but_not_a_revised_deck`, `page_that_is_encoded_again_keeps_its_scene`, and "keeps a viewer on an earlier slide while the lecturer passes it and restarts" in `tests/browser/sources.test.js`.
