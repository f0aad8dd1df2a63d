# A deck that was uploaded before a late mount was lost at a restart

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** The state disk was mounted after an upload. After a page turn and a crash, the station could not restore the deck.

**Cause.** The page turn created the deck's directory on the new disk, with the position but without the files.

**Fix.** That write first copies the files from the hidden directory, which the station still has open for its lock.

That left three faults, of which a second model found the last two.

| Fault | Fix | Test |
|---|---|---|
| Only a page turn started the copy, so a crash before it lost the deck. | The deck's thread looks for its directory every second. | `deck_that_was_not_turned_since_a_mount_is_restored` |
| An image that was read between the mount and the copy stayed failed. | Images are rendered from memory. Before that, a deck with a failed page was opened again after the copy. | `uploaded_image_that_a_mount_hides_is_shown` |
| If the old files were gone, the position was saved without them, and no problem was listed. | A PDF file is written from memory. Images are not, so their loss is a problem until the next upload. | `uploaded_images_that_were_lost_with_their_disk_are_a_problem_until_another_upload` |

**Test.** `deck_that_was_uploaded_before_a_mount_is_restored_after_a_page_turn`, with and without the old files.

## What a third model found

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A disk that was mounted after the start never had its deck restored. | Only the start looked for one. | A thread looks again whenever another directory is at the path. Of two restored decks that nobody has turned, the newer one stays. | `deck_is_restored_from_a_disk_that_is_mounted_after_the_start_unless_a_newer_one_is_open` |
| A closed deck returned at the next late mount, and then replaced the current one on the disk. | The copy left the original under the mount point. | It is removed after the copy, or with the deck. | `closed_deck_does_not_return_from_under_the_mount_point` |
| A shutdown within a second of the mount lost the deck (by reading). | Only the check of each second started the copy. | The exit checks too. | `deck_is_restored_after_a_shutdown_just_after_a_mount` |

A fourth model found three faults in those fixes. A console's repeated floor request counted as a choice, and deleted the late disk's deck, which now stays for the next start (`repeated_floor_request_does_not_delete_the_deck_of_a_late_disk`).
The emptied directory kept its marker, so nothing was copied back when the disk was detached (`deck_follows_a_late_disk_and_its_detachment`). And a hidden copy overwrote the disk's newer page without a turn (`older_copy_under_the_mount_point_replaces_no_page_on_the_disk`).

A fifth model deleted the disk's deck in two more ways. A share that reconnected counted as a choice too (`resumed_share_does_not_delete_the_deck_of_a_late_disk`), so that rule is gone: a late disk's newest deck is restored or set aside.
If a user chooses other content, or closed that deck while its disk was detached, and no later deck is saved, it thus returns at the next start. And an older hidden deck was copied with the present time, so the next start preferred it. The copy of a deck that nobody has turned now keeps its time (`older_deck_that_went_on_air_before_the_mount_does_not_replace_that_of_the_disk`).

A crash between the mount and the copy still leaves the deck under the mount point (`known_issue_crash_at_the_mount_of_the_state_disk_leaves_the_deck_hidden`). A shorter interval would only narrow that time.
The next process sees the same disk as after a run without an upload, and needs root to look under the mount. The files are kept, and a start before the mount restores them.
