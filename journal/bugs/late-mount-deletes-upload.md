# A late mount deleted an uploaded deck

**How it showed.** An older deck from under the mount point was turned after the state disk was mounted. The next start deleted the disk's own upload.
In the other order, restoring the disk's deck deleted the upload under the mount point.

**Cause.** A start inferred from their ages that the newest deck had replaced all others. That was meant for a crash between saving a deck and removing its predecessor.

**Fix.** A position names the decks that had been closed or replaced, and a start removes only those, and positions without an upload. Removing nothing at a start would
bring a replaced deck back once its successor is closed. A deck that was only set aside still expires after 24 hours.

**Tests.** `late_mount_deletes_no_upload_that_the_user_has_not_replaced`, `replaced_upload_whose_removal_a_crash_interrupted_is_removed`.
