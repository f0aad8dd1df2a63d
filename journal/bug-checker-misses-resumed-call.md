# The checker reported a served hand as lost

**Found by** `lectern explore`, as `poll_tally` in seed 8200584. A model traced the stations' logs. 0.4.0 fails the shrunk scenario too, in `state_sync`.

**How it showed.** A presenter calls on a hand and restarts 0.4 s later without a disk. The new process shows the hand from its predecessor's last packets, and no longer from the instant at which it resumes the role.

**Cause.** The called station is on air by then, and the checkpoint has the call, so the presenter lowers the hand as specified. The checker repeated the call in the resumed process, but required that process to present
just before the hand left the queue.

**Fix.** It must present at that time or at the call, whichever is later.

**Test.** `hand_that_a_resumed_call_lowers_is_not_reported_as_lost`, which failed before.
