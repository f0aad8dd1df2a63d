# A state directory at a new path lost its uploaded deck

A model that tested release 0.4.0 from outside found it.

- **Symptom.** After a restore to another path there was no deck, although its PDF was there.
- **Cause.** The position has the upload's absolute path.
- **Fix.** The part of that path below the deck's directory is joined to the directory in which the position was found. The format is unchanged.
- **Test.** `deck_is_restored_from_a_state_directory_that_has_moved` in `tests/station/decks/restarts.rs`.
