# Recordings vanished under the mount point of a missing disk

**Found by** a model, which had recorded it as a limit of 0.4.0.

**How it showed.** They were written under the mount point with no problem listed, and the mount then hid them. So were received files.

**Cause.** Nothing knew that a disk belonged there.

**Fix.** The state directory has the last mount point of each directory. While that is missing the station lists a problem, and still records, because a refusal would lose the seminar. It holds the directory open, and after the mount moves the hidden files onto the disk. A disk that has never been seen cannot be missed: then only the new files are copied, and a recording directory is held only on the root file system, since any other could no longer be unmounted.

**Test.** `missing_disk_is_reported_and_gets_what_was_stored_under_its_mount_point`.

## What a second tester found

A model tested this fix from outside.

| How it showed | Cause | Fix |
|---|---|---|
| A disk that was never seen, or that also has the state directory, was not missed. | Only the state directory knew the mount point. | `/etc/fstab` names it too. Nothing tells the station of a disk that is in neither. |
| A restart just after the mount left the recording hidden for good. | Only the running process has a handle of the hidden directory. | The exit makes a last check, and waits while the copy makes progress. A kill during the copy leaves the file under the mount point, so the state directory notes hidden files, and the next process reports them. |
| Moved files exceeded the quota and filled the disk, so that the seminar was not recorded. | The move checked neither. | A file that does not fit stays, and is reported. The first version also kept recordings out of the disk's reserve, which exists for them (`exit_waits_for_a_hidden_recording_which_may_use_the_reserve_of_its_disk`). |
| A moved file was also listed as incomplete, and a deleted one returned. | The mount made the store forget every transfer, and nothing ended the new reception when the copy appeared. | It forgets only the files that the mount hid, and ends a reception whose content is in the directory. |

The tests are `disk_of_fstab_is_reported_although_it_was_never_mounted`, `exit_just_after_a_mount_moves_the_hidden_files_that_fit_the_quota_and_the_disk` and
`file_that_a_mount_hides_is_not_incomplete_once_moved_and_a_deleted_one_stays_deleted`.

A disk that is in neither place stays unreported, and no fix exists: the station sees the same directory and the same mounts as on a computer with one disk. It keeps the data.
That is `known_issue_disk_that_is_neither_in_fstab_nor_known_is_not_reported`.

Another model showed that files which a mount hides while the station is off are not reported if the state directory is on the same disk, because the mount hides their note too.
The station can write nowhere else that outlasts a reboot, and needs root to look under a mount, so both runs look equal to it. The files are kept (`known_issue_recording_is_hidden_unreported_with_the_state_directory`).
