# Another tab or browser changed the saved sources

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A reload beside a second tab muted the microphone and the camera. Another browser's capture switched the room's inputs on for the next request. A release in one tab left another's devices open.

**Cause.** Each tab took every change of the request for a choice of its user.

**Fix.** The state lists the captured media, and a tab leaves their changes to the tab that captures them. A release closes the devices of every tab. Floor commands have their own queue, so that a mute does not wait for the disk.

**Test.** "keeps the devices through a reload beside a second tab" in `tests/browser/sources.test.js`. "does not switch Room on because another browser shares its screen" in `tests/browser/sources.test.js`.
