# A stalled recording disk blocked the exit

**Found by** a model, which had recorded it as a limit of 0.4.0.

**How it showed.** SIGTERM waited for as long as the disk stalled.

**Cause.** The exit joined the writer thread without a timeout.

**Fix.** The exit waits while the writer makes progress, and fails with status 2 after 15 s without any. The first version gave up after 8 s with status 0. Another model showed that this lost a recording to a stall of 12 s, and fired on a slow disk that worked.

**Test.** `stalled_disk_does_not_block_the_exit`.
