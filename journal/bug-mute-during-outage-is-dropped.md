# A mute or a release was dropped if the station did not answer

**Found by** a model that tested the console in a real browser.

**How it showed.** The station was paused for 8 s, and its user pressed Mic or Release floor meanwhile. The station resumed, and sent the room's microphone again.

**Cause.** The page gives a command up after 5 s. Only a restart made it apply the saved choice later.

**Fix.** The page repeats a failed mute or release when the station is back with the same process and request. It drops both if the stored choices or the deck have changed. It also drops a release after 60 s, or if the role has been requested since.

**What failed.** The first version dropped a mute only for a new capture, and a release only after 60 s. A model showed that a late laptop then took another console's slides off air, or released a later presenter.

**Test.** "deliver a mute of the room's microphone and a release after an outage, unless a user has chosen since" in `tests/browser/two-browsers.test.js`.
