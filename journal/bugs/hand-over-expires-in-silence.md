# A hand-over expired in silence

**Found by** a model that used 0.4.0.

**How it showed.** **Make presenter** answered 200 and did nothing while its target's downlink was cut.

**Cause.** The offer ends after 2 s, and nothing recorded how.

**Fix.** The arbitration records the outcome, and the state shows it as `own.hand_over`. A longer offer would only have moved the limit.

**Test.** `hand_over_is_pending_and_then_accepted_or_refused`, and `interruptions.test.js`.
