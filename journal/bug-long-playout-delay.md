# Playout delays over 1,000 ms broke two promises

**Found by** `lectern explore`, in eight scenarios that set 2,000 ms, and by models that tested real stations. Video missed `late_join` and `media_continuity` after an outage. At 4,000 ms a new speaker's audio
came after 3.96 s. At 2,000 ms the last 0.7 s of a turn were dropped when the next speaker took the slot.

**Cause.** A station accepted up to 5,000 ms. The delay counts towards the 3 s of a join, and a predecessor's buffered audio may not be played once its successor is named, about 1.3 s after the release.

**Fix.** The limit is 1,000 ms, the longest that the console offers. No fix exists above 3 s. Between the two, the last words would need the output of a sender that the station no longer names, which `single_sender` forbids.
A configuration file with up to 5,000 ms still opens, with a warning, and uses 1,000. The random search draws 1,000 ms where it drew 2,000.

**Cost.** A channel whose delay and jitter come near 1 s carries no audio any more. The problem `playout_delay` says so.

**Tests.** `playout_delay_over_1000_ms_is_refused_and_a_stored_one_is_reduced`. In `tests/regressions.rs`, each of the scenarios is refused, and passes with 1,000 ms.
