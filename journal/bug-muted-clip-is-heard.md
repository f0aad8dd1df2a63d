# A muted clip was still heard

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Neither the loudspeaker of a clip's player nor complying with Ask to mute took the clip's sound off the air.

**Cause.** `captureStream` ignores the player's volume, and a mute only removed `audio` from the request, which the screen's sound does not need.

**Fix.** The player's mute disables the captured track. A mute countdown, or `mute_screen_sound` in a request, mutes the screen's sound in the station until the microphone is switched on. The page repeats that after a restart.

**Test.** "starts a clip with Space after any click, and silences it with its player" in `tests/browser/sources.test.js`. "takes a clip's sound off air for a request to mute" in `tests/browser/sources.test.js`.

A model that tested the console later found that a release ended the mute, so that the next clip was heard although nobody had pressed Mic. The station forgets the mute with the request. The browser now keeps it while its microphone is off, and sends it with the next request. The second test covers that.

## A mute that the page never saw in the state

**Found by** a model that tested the fixes above in Chromium.

**How it showed.** A user pressed Mute now while the station was down. The station returned 7 s later, and the page repeated its request with the clip's sound on. Go on air again did the same after another client had muted the screen's sound and released the floor while the page was disconnected.

**Cause.** The page learned of the mute only from the station's state during the request.

**Fix.** The click saves the mute. `own.choices.screen_sound_muted` outlasts a release, and a page that reconnects saves it too. A repeated request includes the saved mute.

**Test.** "keeps a clip silent after a restart although the station never received Mute now" in `tests/browser/sources.test.js`, and "stay muted at Go on air again if another client muted them before ..." in `tests/browser/two-browsers.test.js`.
