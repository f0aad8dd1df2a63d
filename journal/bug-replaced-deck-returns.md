# A deck that failed to restore came back after its successor was closed

A model that tested release 0.4.0 from outside found it.

- **Symptom.** A start without poppler had no deck and listed no problem. After another deck was opened and closed, the next start restored the first one, and a floor request put it on air.
- **Cause.** Only the open deck was ever discarded.
- **Fix.** A saved deck that is not restored is discarded by the next choice of content, or by closing the deck. A start discards all but the newest saved deck of its station. A failed restore is the problem `screen_input`.
- **Test.** `deck_that_failed_to_restore_is_kept_until_a_user_opens_another` in `tests/station/decks/restarts.rs`.
