# A restore under a running station unlisted intact files

A model that tested release 0.4.0 from outside found it.

- **Symptom.** After a restore in name order, 1 of 4 bit-exact files was listed, even after a restart.
- **Cause.** The scan deleted the marker of a file that was missing or half copied, and `.lectern` is restored first.
- **Fix.** A marker outlives its file. Only an empty marker of 0.3.0, which identifies no content, is still removed with its file. The cost is one small file for each name that was ever received.
- **Test.** `file_is_listed_again_after_it_was_missing_or_partly_restored` in `crates/lectern-files/tests/transfer.rs`.
