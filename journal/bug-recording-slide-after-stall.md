# A slide that was turned during a disk stall was never recorded

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** 15 s after a stall of 50 s, the recording showed the previous page with the current sound.

**Cause.** A static page is output once, the full queue dropped it, and the old keyframe was repeated.

**Fix.** A full queue still takes each screen's newest reference chain, the newest views and releases.

**Test.** `full_queue_keeps_the_newest_screen_chain_and_views`.

## Recordings that ended at the stall

In 1 of 17 runs of the reproduction after this fix, the recordings ended at the stall with no problem listed. Its log was lost, so its cause cannot be proven.

- The first guess was a panic of the writer, which is now reported and starts a new writer. A model that read every path of the writer found no panic, and 84 more stalls of 50 s, at random phases of the writes, had none.
- The same symptom follows every time if the test's FUSE server gets SIGTERM while it is stopped. It then unmounts at the end of the stall, the station goes on under the mount point, and the script reads only the
  server's directory. With 0.4.0 no problem is listed 15 s later. That run preceded the [report of a missing disk](bug-recording-unmounted-disk.md), which now lists it.

That experiment showed a real loss: the first write after the stall failed, and took the whole backlog of 40 s with it, although the next write succeeded. A batch of over 3 s is now kept for four more attempts.
The test is `backlog_outlasts_a_failed_write`.
