# An old incomplete file refused new files for an hour after every start

A model that tested release 0.4.0 from outside found it.

- **Symptom.** A station that was off for 25 h refused a file that fitted its quota, in a directory with no visible file.
- **Cause.** Every loaded incomplete file was dated 5 s ago, so its hour of silence counted only uptime.
- **Fix.** It is dated by its modification time. A wall clock that is over an hour ahead at the start therefore lets a recent one give way early, if a new file needs its space.
- **Test.** `silence_of_an_incomplete_file_includes_the_time_before_a_restart` in `crates/lectern-files/tests/transfer.rs`.
