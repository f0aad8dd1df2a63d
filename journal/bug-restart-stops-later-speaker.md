# A recorder's restart stopped the recording of a speaker who followed an end

**Found by** a model that tested the station from outside.

**How it showed.** The lecturer ended the seminar and stayed on air, another campus went on air, and the recorder restarted. 20 of that campus's 26 s were missing, with no problem listed.

**Cause.** A new process took every holder for one that had outlasted the end. So did the writer that rescues a backlog at the exit.

**Fix.** The new process looks at the turn's newest files: one that follows an end, names no seminar and that no end stopped is continued, if another file names the seminar that ended. The rescue takes over what the first writer knew.
The first version changed only the list of those who outlasted the end, and failed: the report of the old end suspended every recording anyway. That report is now dropped.
The second version [recorded a guest who preceded the seminar](bug-early-guest-recorded-after-end.md). The bug remains if the recorder has no file of the seminar that ended.

**Test.** `restart_continues_to_record_only_a_speaker_who_went_on_air_after_the_end` and `speaker_who_went_on_air_after_the_end_is_rescued`.
