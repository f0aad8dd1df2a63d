# Speech that a full queue dropped at the end of a turn was no outage

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** The disk stalled until the queue overflowed, and the speaker released 20 s later. The video had 20 s of silence, and nothing was listed as lost.

**Cause.** The release survived in the queue, so the writer took the time without frames for a speaker that had stopped its sources.

**Fix.** A full queue keeps the first and the newest audio frame and camera keyframe of each turn. The writer finds the outage between them as it finds any other.

**Test.** `speech_that_a_full_queue_dropped_before_the_release_is_an_outage`.
