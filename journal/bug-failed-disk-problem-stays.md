# A false problem stayed after a failed files disk had returned

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** A disk failed, was detached, and was mounted again as another device. Files were stored, but "cannot move the files under the mount point" stayed until a restart.

**Cause.** The mount point was not writable, so no directory under it replaced the station's handle of the failed disk. After the mount, the station tried to move files from that handle.

**Fix.** The handle of a detached disk is closed once that disk is missed.

**Test.** `detached_disk_is_released_although_its_mount_point_has_no_directory`.
