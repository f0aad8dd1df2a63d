# The checker reports a served hand as lost (open)

**Found by** `lectern explore`, as `poll_tally` in seed 8200584. A model traced the stations' logs. 0.4.0 fails the shrunk scenario too, in `state_sync`.

**How it showed.** A presenter calls on a hand and restarts 0.4 s later without a disk. The new process shows the hand from its predecessor's last packets, and no longer from the instant at which it resumes the role.

**Cause.** The called station is on air by then, and the checkpoint has the call, so the presenter lowers the hand as specified. The checker infers that only from a call by the same process. The shrunk scenario passes with a
question in place of the hand, or if the station does not go on air.

**Fix.** None: there was no time to have a change to the checker reviewed.

**Test.** `known_issue_checker_misses_that_a_resumed_call_lowers_a_hand`, which is expected to fail.
