# An automatic release counted as a user's

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** A cut of the presenter's uplink for 60 s, a pause followed by a shutdown, or a resumed role that lapsed deleted the queue and the open poll at every station. A pause also erased an inherited title.

**Cause.** A release was a user's unless a shutdown had marked it, and a summary without the presenter bits implied one. Either started the 45 s timer. A speaker's flag for a release also named no presenter, so it applied to a later one that had crashed.

**Fix.** Only `ReleaseFloor` and `ReleasePresenter` count, and every other release is marked as unattended. The implied release is deleted. The flag carries half of the released grant's nonce.

**Tests.** `pause_of_the_presenter_is_no_release` and `role_that_lapses_is_no_release_unlike_one_that_the_user_gives_up` failed before the fix, as did `speaker_s_stale_release_flag_does_not_end_a_later_presenter_s_seminar`.

**Cost.** A presenter of 0.3.0 that gives up only the role sends no flag, so its seminar ends after 15 minutes instead of 45 s.
