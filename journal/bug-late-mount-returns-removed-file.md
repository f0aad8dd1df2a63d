# A removed file returned when the files disk was mounted late

**Found by** a model that tested the station from outside.

**How it showed.** A file with a long repeat time was removed, and the station restarted before its disk was mounted. The file was on the disk again after the mount.

**Cause.** The station received it under the mount point, which has no record of the transfer, and moved it without looking at the disk's records. The records under the mount point were not moved either, so a file that was removed there returned after a restart.

**Fix.** A hidden file is dropped if the disk has a record of each of its transfers. The hidden records are copied after the files. Until the mount the file is served, because nothing tells the station of its removal.

**Test.** `removed_file_stays_removed_on_either_side_of_a_late_mount`.
