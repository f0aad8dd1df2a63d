# A restart hid that a withdrawal was unsent

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A campus withdrew a question while all slots were held, and restarted. It showed the question as dismissed, while the presenter still listed it.

**Cause.** A restarted station is silent until its user acts, and only questions and answers showed that they wait.

**Fix.** The question shows as queued again, so its user can withdraw it, which sends it.

**Tests.** `withdrawal_that_a_restart_left_unsent_is_shown_and_can_be_repeated` failed before the fix.
