# The share of a tab that hung stayed live

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Every campus showed its last picture as live for all of 20 s.

**Cause.** The browser's network process answers pings, and a still screen sends nothing.

**Fix.** The capture's worker sends heartbeats, and a second without one marks the screen as stopped. That alone left 4.2 s, so a page now marks a stopped screen whatever the capture time of its newest frame. The oldest live picture was then 1.4 s old.

A picture that was late before the station got it was shown as live too, because its time is that of its arrival. A pong waits behind the pictures, so the station pings at each heartbeat, and marks the screen while the round trip exceeds a second.
The page announces its heartbeats when it connects. Without that, the mark came with the first late picture, and lost the race to a viewer in 2 of 10 runs.
The client's clock was rejected: a delay that is there from the start looks like an offset.

**Test.** "mark a shared screen whose tab hangs" and "mark a shared screen that reaches its station late" in `tests/browser/connections.test.js`, and `capture_that_announces_heartbeats_is_marked_before_the_first_arrives` in `tests/station`.
