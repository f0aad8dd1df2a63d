# A speaker was silent for 3.4 s after its host had been suspended

**Found by** a model that tested real stations, with SIGSTOP and a preloaded `CLOCK_MONOTONIC` that stood still for 2 s. No real suspension was run.

**Cause.** The station's clock was `CLOCK_MONOTONIC`, which stops while Linux is suspended. Its send times were then 2 s behind, and listeners dropped its audio as late until they adopted the step, after 3 s.

**Fix.** The station and the evidence use `CLOCK_BOOTTIME`, so a suspension is a pause. The checkpoint no longer needs a second clock and its own rule for a suspension.

**Test.** `audio_returns_in_time_after_a_suspension_of_the_speakers_host` takes 3.37 s with 0.4.0, against its limit of 3 s.
