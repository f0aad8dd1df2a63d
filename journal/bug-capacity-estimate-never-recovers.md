# The capacity estimate never recovered under a speaker with only audio

A model that tested release 0.4.0 from outside found it.

- **Symptom.** 45 s after the slot had returned from 800 to 5,000 kbit/s, the station still used 750 kbit/s, and a description of 20 kB took 25 s.
- **Cause.** Only a probe raised the estimate, and only a sender that fills its slot probes.
- **What failed.** We let an estimate that no queue had confirmed for 20 s return to the configured rate. In a slot that stayed at 2,500 kbit/s, another model then lost 0.7 s of speech each time that
  slides returned after 23 s of speech alone, because the first picture overflowed the modem. Lost speech is worse than slow state, so that change is undone.
- **Fix.** While its rate is reduced, a speaker without pictures fills the slot with copies of its audio, so the usual probes run and the estimate stays a measured one.
- **Cost.** Such a speaker sends at the slot's whole capacity until that has returned, and a further fall costs it speech as it does a speaker with pictures.
- **Rejected** without a trial: filling only during probes, which can only raise the estimate and would overflow the modem again and again after a further fall.
- **Still open** for a holder with no media. Padding is neither media nor repair, so it would break `control_budget`.
- **Tests.** `estimate_recovers_while_the_sender_has_only_audio`, `speaker_with_only_audio_follows_the_return_of_its_capacity`, `pictures_that_return_after_only_audio_do_not_overflow_a_slow_slot` and `known_issue_estimate_never_recovers_while_the_sender_has_no_media`.
