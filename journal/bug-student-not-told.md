# Students were told the wrong thing

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A called student of a campus on air saw only Closed. A counted vote that had been changed was "not sent". A withdrawal in another tab was reported as a restart. The operator's Hand button lowered a student's hand.

**Cause.** A campus on air accepts a call before a phone can show it. A vote forgot its counted option. Any missing question counted as lost. All of a campus's hands looked alike.

**Fix.** The classroom shows such a call for 30 s, and the console names the student. A vote keeps the option that is counted. A loss is reported only after a reconnection. The console learns which entries are its students'.

**Test.** Three cases in `tests/browser/classroom-status.test.js`.
