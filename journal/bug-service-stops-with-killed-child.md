# The packaged service would stop with a killed child, and deny capture devices

A model found both by reading the unit of release 0.4.0.

- **Symptom.** Neither was reproduced. systemd's manual says that `OOMPolicy=stop` ends a unit when the kernel kills any of its processes, such as a page renderer. Until systemd's pull request 25075, `ProtectClock=yes` allowed only the real-time clock among devices.
- **Cause.** The unit had the default `OOMPolicy`, and `ProtectClock=yes`.
- **Fix.** It has `OOMPolicy=continue` and no `ProtectClock`. Its empty capability set already keeps it from setting the clock.
- **Test.** `packaged_service_outlives_a_killed_child_and_has_no_device_allow_list` in `tests/station/configuration.rs` checks only the text of the unit.
