# A late mount overwrote the students' newer votes on the disk

**Found by** a model that tested [another fix](bug-backup-replaces-classroom.md) from outside.

**How it showed.** An older classroom file, with a vote in an earlier poll, was under the mount point. After a start before the mount, the votes in the current poll were gone from the disk.

**Cause.** A merge kept the poll that was restored first and dropped the other's votes, and that fix wrote the result to the disk.

**Fix.** A merge keeps the votes of both polls, and the poll that is shown selects which count. The next poll's first vote, or the end of the seminar, deletes them.
The file has them in the optional member `other_polls`, which release 0.4.0 ignores. The files' ages would not do: a copied backup can have a new date.

**Test.** `votes_of_two_disks_in_two_polls_are_kept_in_either_order_until_the_end`.
