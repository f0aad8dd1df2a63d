# The capacity estimate never recovered under a speaker with only audio

A model that tested release 0.4.0 from outside found it.

- **Symptom.** 45 s after the slot had returned from 800 to 5,000 kbit/s, the station still used 750 kbit/s, and a description of 20 kB took 25 s.
- **Cause.** Only a probe raised the estimate, and only a sender that fills its slot probes.
- **What failed.** We let an estimate that no queue had confirmed for 20 s return to the configured rate. In a slot that stayed at 2,500 kbit/s, another model then lost 0.7 s of speech each time that
  slides returned after 23 s of speech alone, because the first picture overflowed the modem. Lost speech is worse than slow state, so that change is undone.
- **Still open.** A fix needs probes with padding from a sender that does not fill its slot.
- **Tests.** `known_issue_estimate_never_recovers_while_the_sender_has_only_audio` and `pictures_that_return_after_only_audio_do_not_overflow_a_slow_slot`, in `crates/lectern-media/src/uplink/tests.rs`.
