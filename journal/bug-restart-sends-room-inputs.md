# A restart put the room's microphone on air

**Found by** a model that tested the fixes in a real browser.

**How it showed.** A laptop sent its microphone and camera, and the hall's console added slides. After a restart that ended the laptop's tunnel, the room's microphone and camera were on air.

**Cause.** The hall's page saved every requested medium, and repeated those of the laptop as the station's inputs.

**Fix.** A page leaves the media that another browser captured out of the repeated request. The first version dropped them from the saved request, and a model that tested it found that this was stored as the user's mute.

**Test.** "are not replaced by the room's microphone when the hall repeats the request after a restart" in `tests/browser/two-browsers.test.js`.
