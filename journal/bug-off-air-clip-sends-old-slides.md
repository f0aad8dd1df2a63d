# A clip that ended off air put its slides into another request

**Found by** a model that tested the console in a real browser.

**How it showed.** A laptop's request expired while it played a clip over its deck. The hall requested the floor with only sound, and the end of the clip added the laptop's deck.

**Cause.** The interrupted deck outlasted its request.

**Fix.** The deck does not return into a request that the tab does not own and that has no screen.

**Test.** "add no slides to a later request when they end off air" in `tests/browser/two-browsers.test.js`.
