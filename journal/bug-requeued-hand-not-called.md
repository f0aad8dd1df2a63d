# A hand that showed as queued again was not told of its call

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A campus lowered its hand in an uplink cut and restarted. Both consoles showed the hand, but **Call** showed nothing at the campus.

**Cause.** Only the view took the question for open.

**Fix.** The call follows the status that the view shows.

**Tests.** `hand_whose_withdrawal_was_not_sent_is_told_of_its_call`.
