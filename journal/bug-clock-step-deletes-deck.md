# A forward clock step made a restart delete the current deck

A model that tested release 0.4.0 from outside found it.

- **Symptom.** After a step of 25 h and a crash, the deck that had just been turned was deleted.
- **Cause.** A deck's age was its directory's modification time against the wall clock.
- **Fix.** The position has the boot ID and `CLOCK_BOOTTIME`. The wall clock counts only after a reboot, and for the positions of earlier releases.
- **Test.** `age_of_a_deck_follows_the_wall_clock_only_after_a_reboot` in `tests/station/decks/restarts.rs`.
