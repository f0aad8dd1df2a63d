# A resumed file filled the disk and stopped the recording

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** An interrupted file that was sent again left 0 bytes free, for good.

**Cause.** Free space was checked only when a file was first admitted.

**Fix.** A file is admitted again after each interruption or failure, and its remaining need is checked in each step. Old incomplete files are evicted only if that makes the new one fit, or if the disk's reserve is gone.

**Test.** `incomplete_file_never_takes_the_reserve_of_its_disk`, `file_that_can_never_fit_evicts_no_incomplete_file`.

Another model found that the first version refused a file that just fitted, at 81%, because of the 8 bytes of each of its own records. All that the symbols take now counts toward twice the size, so they can use about 1% of the size from the reserve (`file_that_just_fits_beside_the_reserve_of_its_disk_is_stored`).
