# `lectern send` sent the first part of a growing file

A model that tested release 0.4.0 from outside found it.

- **Symptom.** A file that grew during the upload was sent up to its first size, with exit status 0. One that shrank gave "no station answers".
- **Cause.** The request had the size at the start, and nothing looked at the file again.
- **Fix.** The command compares the size and the modification time after every read, and leaves the request incomplete if they differ.
- **Test.** `file_that_changes_during_its_upload_is_not_sent` in `tests/station/files.rs`.
