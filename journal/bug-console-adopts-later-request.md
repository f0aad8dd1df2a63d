# A console took a later floor request for its own

**Found by** a model that tested the console in a real browser.

**How it showed.** A laptop lost its network until its request had ended, and the hall presented another deck. When the laptop returned, it drew its old focus areas over that deck, and after a restart it repeated the hall's request.
A tab that left while it waited for a slot, and was opened again later, put its microphone into the hall's muted request.

**Cause.** A request had no identity. The page compared grants, which a waiting request lacks and a standing one can change.

**Fix.** The state numbers each request, and a page forgets its own when it sees another number. A model that tested the fix found that a reload then dropped the request of a page of 0.4.0, which stores no number. Such a request now counts as the current one.

**Test.** "do not make the laptop an owner of a request that began during its outage" and "do not join a later request when a tab that left before its grant is opened again" in `tests/browser/two-browsers.test.js`.
