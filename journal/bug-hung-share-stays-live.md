# The share of a tab that hung stayed live

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Every campus showed its last picture as live for all of 20 s.

**Cause.** The browser's network process answers pings, and a still screen sends nothing.

**Fix.** The capture's worker sends heartbeats, and a second without one marks the screen as stopped. That alone left 4.2 s, so a page now marks a stopped screen whatever the capture time of its newest frame. The oldest live picture was then 1.4 s old.

**Still open.** A picture that is late before the station gets or encodes it is shown as live, because its time is that of its arrival.

**Test.** "mark a shared screen whose tab hangs" in `tests/browser/connections.test.js`. The known issue is the case after it.
