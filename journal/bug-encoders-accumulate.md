# Switching the camera piled up encoders

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** About 70 quick switches aborted a station with a data limit of 2 GiB.

**Cause.** A stopped encoder reads its stop only after its start, and the next one began at once.

**Fix.** At most two encoders of a medium exist. A third waits for the next health check, which costs up to 0.5 s after very quick switches. The first attempt had no effect, since `replace_producer` reset the semaphore with the rest of the input. Its unit test passed and the reproduction still failed, so the test now goes through the station.

**Test.** The last part of `encoders_recover_from_thread_exhaustion_and_from_a_panic`, which counted 20 encoders with the ineffective fix.
