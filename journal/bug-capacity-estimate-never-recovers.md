# The capacity estimate never recovered under a speaker with only audio

A model that tested release 0.4.0 from outside found it.

- **Symptom.** 45 s after the slot had returned from 800 to 5,000 kbit/s, the station still used 750 kbit/s, and a description of 20 kB took 25 s.
- **Cause.** Only a probe raised the estimate, and only a sender that fills its slot probes.
- **Fix.** An estimate that no queue has confirmed for 20 s returns to the configured rate. A full sender in a slow slot confirms it with every probe. A camera that starts later in a slot that is still slow has to find the capacity again, as at a start.
- **Test.** `estimate_recovers_while_the_sender_has_only_audio` in `crates/lectern-media/src/uplink/tests.rs`.
