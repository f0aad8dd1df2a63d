# A state file was overwritten unread

**Found by** models: one by reading during the review of 0.4.0, and two that tested it from outside.

**How it showed.** A station whose state disk was mounted after its start, or that started while its previous process was exiting, ran empty. Its first write replaced the queue and all tallies.

**Cause.** The file was read once, at the start. A missing or locked directory counted as empty, and a write took whatever directory was at the path by then.

**Fix.** A write reads the file first, and replaces only content that this process wrote or has merged. A thread makes the same comparison every second, so a late disk is merged without a write, and a disk that lacks the newest content gets it. The lock is checked by device and inode. A lock that is still held 15 s after the start is a namesake's, and is never taken over.

Waiting for the lock at the start was rejected: a namesake could not have confirmed anything during the wait. The first version failed the write that met unknown content, so one command after an overlapping restart was reported as not stored on a healthy disk. That write now stays pending until the merged one replaces it.

A model that tested the fix pointed out that a backup restored under a running classroom would bring back a withdrawn question. The classroom now remembers the withdrawn IDs (`older_file_neither_doubles_a_question_nor_brings_back_a_withdrawn_one`).

Cost: one thread and one read a second for each of the two files, and a read before each write.

**Test.** `state_of_a_disk_that_appears_after_the_start_is_merged` fails on 0.4.0. The unit tests of `state_file.rs` and `station_directory.rs` cover the overlap and a disk that leaves and returns.

## The overlap returned with the file of mount points

A model that tested these fixes lost the tallies again, with recordings on a disk of their own. The new file `mounts` is written at the start, and a write that finds the subdirectory locked takes the next number for good.
An exiting process now puts a record lock on its subdirectory, and a successor waits for as long as it sees that, also past the 15 s. `mounts` is not written while the station waits for a lock, which covers a predecessor of 0.4.0.
The test is `successor_takes_no_other_directory_while_its_predecessor_is_exiting`.
