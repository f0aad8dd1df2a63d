# A deck that was uploaded before a late mount was lost at a restart

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** The state disk was mounted after an upload. After a page turn and a crash, the station could not restore the deck.

**Cause.** The page turn created the deck's directory on the new disk, with the position but without the files.

**Fix.** That write first copies the files from the hidden directory, which the station still has open for its lock.

That left three faults, of which a second model found the last two.

| Fault | Fix | Test |
|---|---|---|
| Only a page turn started the copy, so a crash before it lost the deck. | The deck's thread looks for its directory every second. | `deck_that_was_not_turned_since_a_mount_is_restored` |
| An image that was read between the mount and the copy stayed failed. | A deck with a failed page is opened again once after a copy. | `uploaded_image_that_a_mount_hid_is_read_again` |
| If the old files were gone, the position was saved without them, and no problem was listed. | A PDF file is written from memory. Images are not in memory, so their loss is a problem until the next upload. | `uploaded_images_that_were_lost_with_their_disk_are_a_problem_until_another_upload` |

**Test.** `deck_that_was_uploaded_before_a_mount_is_restored_after_a_page_turn`, with and without the old files.
