# The checker missed an end that was shown with a hand-over

**Found by** `lectern explore`, seed 9402576, and traced by a model.

**How it showed.** `poll_tally` said that a successor lacked the open poll. Its predecessor's user had ended the seminar 6 ms before the hand-over completed, and the successor rightly showed no poll.

**Cause.** The checker took an end only from what a station showed while it was the presenter. This station showed the end once it was stored, in the same instant as the loss of its role.

**Fix.** That instant counts too.

**Test.** `end_that_is_shown_with_a_hand_over_is_not_reported_as_a_loss` in `tests/regressions.rs`, which failed without the fix.
