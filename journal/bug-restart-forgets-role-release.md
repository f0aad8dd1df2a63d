# A restart forgot that the presenter role had been released

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** The last speaker restarted after the presenter had given up the role, and then released its slot. It alone did not end the seminar after 45 s. As the next presenter it returned the queue and the poll everywhere.

**Cause.** The release was stored only as the time without a speaker, which is absent while one is on air.

**Fix.** The checkpoint holds the release, which counts again once the grant is resumed.

**Test.** `last_speaker_that_restarts_after_giving_up_the_role_follows_the_45_s`.

**What failed.** A flag in the state file. A model on real stations showed that it outlasted a downtime that hid a later presenter, so the station ended a running seminar 45 s after that one crashed:
`release_from_before_a_downtime_does_not_end_the_seminar_of_a_later_presenter`. A last speaker that loses its grant in the restart cannot rule that out, and keeps the entries.
