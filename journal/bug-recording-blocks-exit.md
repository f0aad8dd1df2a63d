# A stalled recording disk blocked the exit

**Found by** a model, which had recorded it as a limit of 0.4.0.

**How it showed.** SIGTERM waited for as long as the disk stalled.

**Cause.** The exit joined the writer thread without a timeout.

**Fix.** The exit waits while the writer makes progress, and fails with status 2 after 15 s without any. The first version gave up after 8 s with status 0. Another model showed that this lost a recording to a stall of 12 s, and fired on a slow disk that worked.

That exit lost all that waited, which is 15 s or more. A second writer now takes the queue, with the newest views and reference chains, and writes it to the state directory. The next start moves those files.
Up to 2 s that the first writer holds stay lost, as in a kill. A tester showed that a disk that completes one write between two stalls lost the whole first backlog, so the queue keeps the last batch too (`backlog_includes_what_the_writer_took_last`). The second writer also keeps the first one's dates, because after a step of the clock the export took its sound for a duplicate (`rescued_backlog_is_dated_by_the_clock_of_the_first_writer`).

If the state directory stalls too, as on a computer with one disk, the frames were lost after 3 s more. They now go to a directory in `/dev/shm` that is named after the user and the recording directory, and the next start moves them.
Every user can create that path, so it is used only if it is a private directory of the station's user. A reboot still loses them, and no fix exists for that: no storage that outlasts one takes a write.

Another tester lost a whole turn that began in the first of two stalls. Its first write was scheduled from the end of the stall, and the queue forgot its frames meanwhile. It is now scheduled from the first frame
(`turn_that_waited_in_a_stall_is_written_before_the_next_batch_is_taken`).
A stall that ended in an error during the exit dropped the backlog with status 0, because only a timeout started the second writer. A disk that was stalled at the signal and still fails at the end now does too
(`frames_are_rescued_if_a_stall_ends_in_a_failure_during_the_exit`).

A model that read that fix saw that a stall which failed just before the signal, or was under 3 s old at it, still lost its frames with status 0. The queue forgot each batch when the writer took the next one, stored or not, and the exit guessed from the age of the backlog.
The writer now tells the queue the time of its oldest frame that is not on the disk, and the queue keeps everything from then on, up to a full queue's count. Any frame that the disk has refused since it last worked starts the second writer, which also gets the frames of the operation that stalled
(`frames_of_a_disk_that_fails_around_the_exit_are_rescued`, `frames_of_a_disk_that_failed_before_the_exit_reach_it_at_the_next_start`). That costs up to about 60 MB of memory while a disk fails.
Status 2 for every rescue was rejected: release 0.4.0 exits with 0 on a full disk, and if the state directory has the last 3 s that were refused, the exit has lost nothing.

**Test.** `stalled_disk_does_not_block_the_exit` and `frames_that_a_stalled_disk_refused_at_the_exit_reach_it_at_the_next_start`, `frames_outlast_the_exit_although_the_state_directory_is_on_the_stalled_disk`, and `known_issue_reboot_loses_the_frames_that_no_disk_took`, which is expected to fail.
