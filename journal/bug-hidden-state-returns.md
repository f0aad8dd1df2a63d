# State from under the mount point returned at the next late mount

**Found by** a model that tested the station from outside.

**How it showed.** The state disk was mounted late at two starts. At the second one the presenter read the file of an ended seminar from under the mount point, and ended the running seminar everywhere.

**Cause.** After the first mount the station wrote only to the disk, and the hidden file stayed as it was.

**Fix.** Each state file keeps open the directory in which it was read. Once the mounted disk has the merged content, the hidden file is removed. A directory that was moved or unmounted is left alone: the kernel's path of the open directory tells those apart from a mount.
A disk that is mounted while the station is off still hides a file, so the order of the merge matters too.

**Test.** `state_under_the_mount_point_does_not_return_at_the_next_late_mount`.
