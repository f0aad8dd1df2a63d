# A captured camera had no rate limit

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A client's 4.5 Mbit/s starved the screen to 3 frames a second.

**Cause.** Only RTP inputs passed the admission check.

**Fix.** Encoded captures pass it too, and get its reason in their answers. The screen then kept 10 frames a second.

**Test.** `captured_camera_above_its_rate_is_refused`.
