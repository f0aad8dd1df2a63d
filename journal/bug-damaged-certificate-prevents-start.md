# A damaged generated certificate stopped every start

A model that tested release 0.4.0 from outside found it.

- **Symptom.** With a zeroed `classroom-certificate.pem`, the station exited with status 2.
- **Cause.** Only a read error led to a new certificate. The text was parsed later.
- **Fix.** A file that gives no usable certificate is renamed to `*.damaged` and replaced, and the problem `classroom` is listed for 10 s.
- **Test.** `damaged_generated_certificate_is_reported_and_replaced` in `tests/station/stored_state.rs`.
