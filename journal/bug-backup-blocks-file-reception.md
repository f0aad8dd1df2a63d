# A hard-link backup made a station miss a transfer

A model that tested release 0.4.0 from outside found it.

- **Symptom.** After `cp -al` of a directory with a file of 2 GiB on a disk of 35 MB/s, a new file of 8 MB stayed at 68%.
- **Cause.** A new change time made the scan hash the whole file at once, on the thread that stores symbols, whose queue holds 9 s. The search for a copy of an announced file did the same, and so did the reading of an incomplete file after a start.
- **Fix.** `HashQueue` reads 2 MiB in each step. A file that waits for it counts against the quota, but is not listed or served. A listed file is compared with an announced one by its marker. An incomplete file is read one block in each step, and new symbols of its unread blocks wait in memory.
- **Test.** `large_file_is_hashed_in_short_steps_that_store_other_files` and `large_incomplete_file_is_read_in_steps_that_lose_no_new_symbol` in `crates/lectern-files/tests/transfer.rs`.
