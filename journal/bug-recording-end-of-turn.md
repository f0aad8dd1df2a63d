# Every turn's last words were missing from its recording

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** With no fault, a listener at a playout delay of 1,000 ms played 902 audio frames and recorded 834. The speaker's own station lost 340 ms at the defaults, and SIGTERM cost the playout buffer.

**Cause.** The driver dropped each frame whose grant had left its slot, and a release arrives before the buffered frames are played. The speaker's station also drops the echoes that follow its own release.

**Fix.** `RecorderFeed` remembers each turn's name, and records a frame once: when it is played, or from the playout buffer at an age of 500 ms, or at the release, the end of the seminar or the exit. A frame after a gap stays in the buffer, because the gap may still be repaired and played. The speaker's station adds its last sent frames at its release. A second receiver with a fixed delay was not built, because it would repeat all decoding and lose late repairs.

**Test.** `recording_has_the_end_of_a_turn_at_every_playout_delay_and_at_the_speaker`, `signal_costs_no_more_at_the_longest_playout_delay`.
