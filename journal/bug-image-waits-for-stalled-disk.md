# An image of a deck waited for its stalled disk

**Found by** a model that read the code before release 0.4.0.

**How it showed.** While the disk of an image directory stalled, a turn to a page that was not prepared showed a placeholder until the disk returned.

**Cause.** Only a PDF file was copied into memory. The renderers read each image from its path.

**Fix.** The images are copied into one memory file when the deck opens, and the renderers read that. One file for each image would need up to 2,000 descriptors.

**Cost.** Up to 256 MiB of memory, as for a PDF file, and the deck opens only when all of its images have been read, or [after 5 s](bug-slow-disk-refuses-image-deck.md).

**Still open.** A directory has no limit on its total size, and 2,000 images may have 256 MiB each. One over 256 MiB is still read from its disk, because refusing it would break decks that open today.

**Test.** `unprepared_image_does_not_wait_for_a_stalled_disk`. Open: `known_issue_image_of_a_deck_over_256_mib_waits_for_a_stalled_disk`.
