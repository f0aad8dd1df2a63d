# A restart forgot that the presenter role had been released

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** The last speaker restarted after the presenter had given up the role, and then released its slot. It alone did not end the seminar after 45 s. As the next presenter it returned the queue and the poll everywhere.

**Cause.** The release was stored only as the time without a speaker, which is absent while one is on air.

**Fix.** The file has a flag for it. A new process has heard no slot yet, so it keeps the title until it has heard a speaker.

**Test.** `last_speaker_that_restarts_after_giving_up_the_role_follows_the_45_s`.
