# A mount over its own backing directory deleted the only copy of files

**Found by** a model that read the cleanup under a mount point, and reproduced with a station, bindfs and overlays.

**How it showed.** An overlay whose lower or upper directory is its mount point, or `bindfs D D`, was mounted under a running station.
The station deleted its recordings and received files, if it expected a disk there. With the new cleanup of hidden state it also deleted its deck and state files.
`mount --bind D D` keeps the device, and lost nothing.

**Cause.** Another device at the path was taken as proof of another file. The visible file had the hidden one's content, so the station removed the hidden one, which was the same file.

**Fix.** Before a removal the station creates an empty file in the hidden directory, and looks for its name through the mount. If it is there, or the check fails, nothing is removed.
Renaming the file itself would prove nothing, because FUSE and overlays cache lookups. ecryptfs was not available to test.

**Test.** `mount_over_its_own_backing_directory_loses_no_file` and `deck_outlasts_a_mount_over_its_own_backing_directory`.
