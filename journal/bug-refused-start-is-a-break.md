# Speech that a full disk refused at the start of a turn was listed as a break

**Found by** a model that tested the station from outside.

**How it showed.** The recorder dropped 17 s, and the list showed no loss.

**Cause.** Only a file that ends without a release marks the following gap as lost, and this turn had no earlier file.

**Fix.** A turn's first file starts at the first frame that the disk refused, with an outage up to its own first frame.
A turn that ends before the disk recovers has no file, and every reader needs a frame in one. Only the problem and the count of dropped frames tell of it (`known_issue_turn_that_the_disk_refused_whole_is_no_outage`).

**What failed.** One attempt kept the last refused batch of such a turn, and wrote its sound as a file with an outage once the disk worked. It was not run, and was dropped after a model's review:
by reading, the export would prefer that file to the pictures of a second campus's or a rescued copy of the turn. The export must first prefer the file that has the media.

**Test.** `start_of_a_turn_that_the_disk_refused_is_an_outage`.
