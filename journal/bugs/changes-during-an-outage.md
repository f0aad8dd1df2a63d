# Changes during an outage of the station

**Found by** a model that used 0.4.0.

**How it showed.** A mute or a release looked refused and applied later. A clip that ended during the outage left the speaker on air without a screen.

**Cause.** A queued withdrawal rejected like any other command. The saved request was derived from the last state, which still listed the clip, so it had neither the clip nor the slides.

**Fix.** A queued withdrawal says so, and adding a source is refused. The page remembers the interrupted deck until the station reports no capture, and adds it if it is missing. That covers an outage of the network too, which a fix of the saved request would not.

**Test.** Two cases in `sources.test.js`.
