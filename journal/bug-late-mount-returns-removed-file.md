# A removed file returned when the files disk was mounted late

**Found by** a model that tested the station from outside.

**How it showed.** A file with a long repeat time was removed, and the station restarted before its disk was mounted. The file was on the disk again after the mount.

**Cause.** The station received it under the mount point, which has no record of the transfer, and moved it without looking at the disk's records. The records under the mount point were not moved either, so a file that was removed there returned after a restart.

**Fix.** A hidden file is dropped if it is unchanged, and the disk has a record of each of its transfers and no file of its name. The first version looked only at the records, and another model lost an annotated file to it (`file_counts_as_removed_from_another_directory_only_while_it_is_unchanged`). The hidden records are moved after the files. Left behind, they made a replacement disk refuse a file that was still on air. Until the mount the file is served, because nothing tells the station of its removal.

The same model showed that the originals which an unexpected mount leaves under the mount point were moved again by a later one, after their user had removed the copies. The copied records prevent that for received files.
A recording has no such record, so its original gets an empty file `.NAME.copied` beside it.

A further model showed that an unexpected mount copied the new record of an older file, but not the file. The disk then refused that file, and a later mount deleted the hidden one as removed.
A record now stays with a file that is not copied (`record_is_not_copied_without_its_older_file`).

**Test.** `removed_file_stays_removed_on_either_side_of_a_late_mount` and `recording_that_an_unexpected_mount_copied_is_not_moved_by_a_later_one`.
