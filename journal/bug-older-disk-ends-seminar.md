# An older state file ended the seminar of a newer one

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A presenter restarted before its state disk was mounted, and read the file of an ended seminar under the mount point. After the mount, the running seminar lost its queue, poll and description everywhere.

**Cause.** A merge took whatever the process had for newer than the file, although it came from another file.

**Fix.** A process that has heard no presenter follows a running seminar of a higher rank on a disk. One that repeats an end starts a seminar for it, as for a campus. A poll that the file shows as replaced stays replaced, and the description of the newer file counts.

**Test.** `disk_that_is_read_after_an_older_one_returns_its_seminar` failed before.

**A regression**, which a model found by reading: under a clock that is behind, every file has the age 0, so the last one that was read set the description. Such a file now replaces none:
`older_disk_does_not_replace_the_description_under_a_clock_that_is_behind` failed before.
