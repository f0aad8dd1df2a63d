# A power cut cost up to 5 s of a transfer beyond the time missed

A model that tested release 0.4.0 from outside found it.

- **Symptom.** A receiver that lost power at 69% of 3 MB and was back within 1 s continued from 5%, and never completed the file.
- **Cause.** Symbols were synchronized only every 5 s.
- **Fix.** The daemon synchronizes new symbols 200 ms after its previous synchronization. That costs up to five `fdatasync` calls a second for each file on air.
- **Test.** `symbols_are_synchronized_several_times_in_a_transfer_of_4_s` in `tests/station/files.rs`. It counts the calls, and cuts no power.
