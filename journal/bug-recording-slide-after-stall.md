# A slide that was turned during a disk stall was never recorded

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** 15 s after a stall of 50 s, the recording showed the previous page with the current sound.

**Cause.** A static page is output once, the full queue dropped it, and the old keyframe was repeated.

**Fix.** A full queue still takes each screen's newest reference chain, the newest views and releases. In 1 of 17 runs of the reproduction after this fix, the recordings ended at the stall with no problem listed. Its log was lost, and the cause is not known. A panic of the writer would look like that, so one is now reported and starts a new writer.

**Test.** `full_queue_keeps_the_newest_screen_chain_and_views`.
