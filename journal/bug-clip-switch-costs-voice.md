# Switching a clip left a gap in the speaker's voice

**Found by** a model that tested the station under repeated requests, as a lead.

**How it showed.** With a clip switched off and on about 90 times a second for 5 s, another station got 298 and 319 of 650 audio frames in two runs. At 5 times a second it got 633 and 635.

**Cause.** Each start and end of the screen's sound replaced the audio encoder. At most two encoders exist at once, and a third waits for the next health check.

**Fix.** A running mixer changes its track, and stays while a voice that the station encodes is on air. The same runs then had 649 or 650 frames.
A voice that arrives encoded, from RTP or a browser, still enters and leaves the mixer with the screen's sound, so that it otherwise passes unchanged. That was not measured.

**Test.** `switching_clips_keeps_the_encoder_of_the_voice` in `tests/station`.
