# The last lecturer's slides went on air with the next request

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After a tab was closed on air, Request floor in a new tab sent the old deck.

**Cause.** The choice of the deck was in `localStorage`, and only Release floor cleared it.

**Fix.** The choice lives in the page that is about to make the request, and ends when the request has the screen.

**Test.** "leaves the slides of a closed tab off air with the next request" in `tests/browser/sources.test.js`.
