# The room's deck returned at page 1 after an upload

**Found by** a model that tested real stations.

**How it showed.** A directory of `--screen-input` was turned to slide 3, and an upload interrupted it. When that was closed, the campuses saw every slide from the first in a loop, also those never shown.

**Cause.** The upload dropped the deck and its saved position, and the deck was then opened with its defaults.

**Fix.** The station keeps the path and the page of a replaced deck that does not advance by itself, and applies them when the upload is closed. The upload's `position.json` has them as `covered_page`, so they outlast a restart. Older files lack that field, and older stations ignore it.

**Test.** `room_deck_returns_at_its_page_and_does_not_advance_after_an_upload`.
