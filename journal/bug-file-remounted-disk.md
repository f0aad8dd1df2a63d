# A late, read-only or reconnected disk lost an incomplete file

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** 80% of a file were overwritten, or the file was refused until a restart.

**Cause.** Incomplete files were loaded once, creating one replaced any other, and its descriptor was never opened again.

**Fix.** Each step checks that the path still names the directory. After a change the files are loaded again, and symbols that went to the other disk are added. A file is created only if none exists.

**Test.** `symbols_on_a_late_or_read_only_disk_are_kept`, `file_completes_on_a_disk_that_was_mounted_again`.

Another model found that a file that was completed under the mount point was not received again after the mount. The stored transfers are now forgotten when a mount hides the directory, but not when a user removes it (`file_that_a_mount_hides_is_stored_again`).

A third model mounted the disk while a transfer was paused, which dropped its 81%: symbols were copied only for a file that was on air. They are now copied for an hour after its last packet, unless the user has deleted them
(`symbols_of_a_paused_transfer_outlast_a_mount_but_not_their_deletion`).
A fourth showed that this also copied a cancelled file out of a renamed directory, and reported one that did not fit the disk. Off air, symbols now follow only to another disk, and a failure of that is no problem
(`interrupted_file_neither_follows_a_renamed_directory_nor_is_a_problem_on_a_full_disk`).
