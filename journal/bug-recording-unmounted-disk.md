# Recordings vanished under the mount point of a missing disk

**Found by** a model, which had recorded it as a limit of 0.4.0.

**How it showed.** They were written under the mount point with no problem listed, and the mount then hid them. So were received files.

**Cause.** Nothing knew that a disk belonged there.

**Fix.** The state directory has the last mount point of each directory. While that is missing the station lists a problem, and still records, because a refusal would lose the seminar. It holds the directory open, and after the mount moves the hidden files onto the disk. A disk that has never been seen cannot be missed: then only the new files are copied, and a recording directory is held only on the root file system, since any other could no longer be unmounted.

**Test.** `missing_disk_is_reported_and_gets_what_was_stored_under_its_mount_point`.
