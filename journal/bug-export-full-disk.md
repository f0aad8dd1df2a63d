# An export on a full disk replaced a whole video

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** With free space of 0.8 times the video, `--overwrite` exited 0 and replaced 10.3 MB with 2.8 MB that lacked pictures.

**Cause.** Any failure of ffmpeg that did not recur without the pictures was blamed on the recording, and a blank part is small enough to fit. ffmpeg's log was on the same disk, and empty.

**Fix.** The log is in memory, and a disk error in it fails the export whatever ffmpeg's exit status is. A killed audio or joining process is now also started again once, as the docs said; that has no test.

**Test.** `export_to_a_disk_that_fills_is_whole_or_leaves_the_old_output`.
