# A new presenter confirmed submissions before it had stored them

**Found by.** A model that read the code. A test in virtual time confirmed it.

**How it showed.** A speaker asked and answered while nobody presented. The next presenter showed both as delivered before its write had ended, so a crash could leave them on the speaker's disk alone.

**Cause.** A new presenter announces its first presentation at once, since its predecessor has confirmed that. It already included the holders' pending submissions.

**Fix.** The first presentation lacks them, and a second one adds them and waits for the write.

**Test.** `new_presenter_stores_a_holder_s_pending_submissions_before_it_confirms_them` failed before.

**Cost.** Such a submission appears one write later.
