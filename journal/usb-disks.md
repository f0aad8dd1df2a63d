# Files on FAT32, exFAT and NTFS

**Problem.** "Week 3: Fourier.pdf" arrived whole and was refused by a Windows disk. Running a station with all of its directories on exFAT and NTFS,
and reading every call that touches a disk, found more of the kind.

| Assumption | What broke | Fix |
|---|---|---|
| Any name is accepted | Received files, uploaded decks, files that are moved to a late disk | A substitute name |
| Case tells names apart | Images `A.png` and `a.png` of one upload were appended to one file | Uploads get names that differ in more than case |
| `RENAME_NOREPLACE` or hard links exist | With exFAT through FUSE no file and no export could be given its name | A test and a plain rename as the last resort |
| A write changes the change time | An edit of the same size in the same second was served as the received file | A file with coarse times is dated 2 s earlier |
| Files are sparse | A file that was admitted with twice its size free then needed three times | The allocated size counts |
| A file can exceed 4 GiB | The sender's copy above 3.2 GiB, and the receiver's symbols above 3.97 GiB | Two files each |

**Names.** Storing the portable name on every disk would need no second attempt, but it would rename files for scripts on ext4, and store old files twice.
Selecting it by error code fails, because the drivers answer `EINVAL`, `ENOENT` or `EPERM`. So any error other than "exists" tries the next form.
An uploaded deck's name on the disk is private, so it is always portable, and can follow a late mount.

**Wrong guess.** Setting only the modification time did nothing on exFAT, because libfuse 2 drops a call that omits the access time.

**Not changed.** The inode stays in a file's version, although FAT renumbers at each mount and all files are then hashed again: without it, a copy that keeps
size and time would be served. An append-only log of symbols would avoid FAT's zero fill, but decoding would read each block from all over the file.

**Tests.** `tests/station/usb_disks.rs` runs on exfat-fuse and ntfs-3g. The kernel's own FAT drivers were not run. The 4 GiB limit is tested by the files' lengths.
