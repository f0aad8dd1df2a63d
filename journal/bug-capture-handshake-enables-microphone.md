# A failed capture handshake put the room's microphone on air

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A capture connection that was reset in its handshake left `--audio-input` on air.

**Cause.** It replaced the earlier capture before the upgrade, but only an upgraded connection withdrew the source.

**Fix.** Dropping a capture withdraws its source, under the lock that ends it, unless the client closed with the code 4000. Opening the capture only after the upgrade was rejected: the client's next request could then precede it.

**Test.** `capture_that_fails_in_its_handshake_leaves_the_room_microphone_off`.
