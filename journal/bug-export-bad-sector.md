# One bad sector cost a whole export, or a whole turn

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A sector that gave EIO failed the export. A zeroed first sector dropped its turn, and the video counted as complete.

**Cause.** Only bytes that could be read were skipped, and a file without a header belonged to no seminar.

**Fix.** A sector that gives EIO reads as zeros. A file without a header is a recording if it has events, and is dated by its name.

**Test.** `unreadable_sector_is_skipped_as_damage`, `recording_without_its_first_sector_is_exported_with_a_warning`.
