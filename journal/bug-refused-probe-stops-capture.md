# One failed measurement stopped a working X11 capture

**Found by** a model that tested a fix on real stations.

**How it showed.** The X server refused new clients, as it does after a change of the host name. The screen stalled for good, although its ffmpeg had been healthy.

**Cause.** The fix for a display that has exited took a failed measurement of the size for a change, and the new ffmpeg could not connect.

**Fix.** That rule is deleted. ffmpeg notices the exit of its server by itself.

**Test.** `capture_continues_while_its_display_refuses_new_clients`.
