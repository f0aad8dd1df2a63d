# A deck that was uploaded before a late mount was lost at a restart

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** The state disk was mounted after an upload. After a page turn and a crash, the station could not restore the deck.

**Cause.** The page turn created the deck's directory on the new disk, with the position but without the files.

**Fix.** That write first copies the files from the hidden directory, which the station still has open for its lock. Nothing starts that write at the mount itself, so a crash before the next page turn still loses the deck, and it must be uploaded again.

A second tester showed that an uploaded image which is read between the mount and that copy stays failed until a restart or another upload, because no failed page is read again. No fix was attempted
(`known_issue_uploaded_image_that_a_mount_hid_is_not_read_again`).

**Test.** `deck_that_was_uploaded_before_a_mount_is_restored_after_a_page_turn`, and `known_issue_deck_that_was_not_turned_since_a_mount_is_not_restored`, which is expected to fail.
