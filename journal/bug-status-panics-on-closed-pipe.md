# `lectern status` panicked when its reader had left

A model that tested release 0.4.0 from outside found it.

- **Symptom.** `lectern status | true` exited with status 101.
- **Cause.** `println!` panics on a write error.
- **Fix.** A broken pipe ends the output with status 0, and another write error gives status 2.
- **Test.** `status_succeeds_if_its_output_has_no_reader` in `tests/station/files.rs`.
