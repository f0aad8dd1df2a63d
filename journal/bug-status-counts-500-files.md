# `lectern status` counted at most 500 files

A model that tested release 0.4.0 from outside found it.

- **Symptom.** It printed "500 received" for 512 files.
- **Cause.** It printed the length of the state's list, which has the newest 500.
- **Fix.** The state has `files.received_count`.
- **Test.** `status_counts_more_files_than_the_state_lists` in `tests/station/files.rs`.
