# Copying an incomplete file at a mount blocked reception

**Found by** a model, by reading.

**How it showed.** In a test, one step of the store copied the whole incomplete file to the new disk. Only about 9 s of packets wait for a step, and a file can have 4 GiB.

**Cause.** The copy was one call in the step that noticed the mount.

**Fix.** Each step copies one block, as it reads or decodes one. A write that fails is reported and repeated.

**Test.** `symbols_are_copied_to_another_disk_one_block_in_each_step`.
