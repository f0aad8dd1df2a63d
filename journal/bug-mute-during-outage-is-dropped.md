# A mute or a release was dropped if the station did not answer

**Found by** a model that tested the console in a real browser.

**How it showed.** The station was paused for 8 s, and its user pressed Mic or Release floor meanwhile. The station resumed, and sent the room's microphone again.

**Cause.** The page gives a command up after 5 s. Only a restart made it apply the saved choice later.

**Fix.** The page repeats a failed mute or release when the station is back with the same process and request. It drops the mute if the source has been switched on in this browser or captured anew, and the release if this tab has joined the request again, or if 60 s have passed and a user has chosen anything since.

**Test.** "deliver a mute of the room's microphone and a release after an outage" in `tests/browser/two-browsers.test.js`.
