# A presenter that repeated its end under a new grant was recorded

**Found by** a model that tested the station from outside.

**How it showed.** The presenter's station was down for 8 s after **End seminar**. Its talk afterwards became a second seminar of the same title, which the export selected.

**Cause.** The new grant gets the role after its first frames, and only a recorder that had just started suspended a recording that existed.

**Fix.** Any recording that is under 5 s old is suspended when its speaker turns out to have ended the seminar. That normally precedes the first write.

**Test.** `presenter_who_repeats_its_end_under_a_new_grant_is_not_recorded`.
