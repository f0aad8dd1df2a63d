# A recorder's restart stopped the recording of a speaker who followed an end

**Found by** a model that tested the station from outside.

**How it showed.** The lecturer ended the seminar and stayed on air, another campus went on air, and the recorder restarted. 20 of that campus's 26 s were missing, with no problem listed.

**Cause.** A new process took every holder for one that had outlasted the end. So did the writer that rescues a backlog at the exit.

**Fix.** The new process looks at the turn's newest files: one that names no seminar and that no end stopped is continued. The rescue takes over what the first writer knew.
The first version changed only the list of those who outlasted the end, and failed: the report of the old end suspended every recording anyway. That report is now dropped.
Under a presenter of 0.4.0 no file names a seminar, so a guest who outlasts an end that the recorder missed is recorded.

**Test.** `restart_continues_to_record_only_a_speaker_who_went_on_air_after_the_end` and `speaker_who_went_on_air_after_the_end_is_rescued`.
