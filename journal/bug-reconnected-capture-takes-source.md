# A capture that reconnected undid a later choice

**Found by** a model that tested the fixes in a real browser.

**How it showed.** A laptop lost its connection. The hall's console opened slides, muted, or released the floor. When the laptop returned, its desktop and its microphone were on air again with no click.

**Cause.** The close code 4001 reaches only a connected client, and the station took every new connection for a user's choice. A request for the room's input also sent whatever capture was connected.

**Fix.** A later connection says that it resumes a capture. The station refuses it if that medium was replaced or switched off since, or if a user released the floor or made a new request. An expired lease and a shutdown are no such choice. A page that requests the floor with the station's input or deck ends another browser's capture first. The record is in memory, so a restarted station lets the first capture resume. A model that tested the fix brought a replaced desktop back that way, so a page that repeats its request ends other captures of its media too. Until it does, or if it is closed, that desktop can be on air.

**Rejected.** A decision in the page: it cannot see a mute that came and went while it was disconnected. A refusal before the upgrade: a browser hides the status, and retries. A refusal without a confirmation of the accepted case: the page adds its source as soon as the socket opens, which would send the room's microphone.

**Test.** `tests/browser/two-browsers.test.js`, and the unit tests of `CaptureClaims`.
