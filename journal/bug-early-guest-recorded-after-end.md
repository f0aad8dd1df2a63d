# A guest who preceded a seminar was recorded after its end

**Found by** a model that tested [another fix](bug-restart-stops-later-speaker.md) from outside.

**How it showed.** A guest was on air before any presenter. The recorder was off from then until after **End seminar**, and then recorded the guest, who had stayed on air.

**Cause.** That fix took any file of over 5 s that names no seminar for one from after the end.

**Fix.** The file must follow an end, and one of the newest 16 files must name the seminar that ended, unless its presenter has release 0.4.0 and sends no ID.
Otherwise the guest is not recorded, as before that fix. A file does not say whose end it follows, so a speaker who followed a seminar that the recorder missed whole
is still dropped at a restart (`known_issue_restart_stops_the_recording_of_a_speaker_who_followed_a_missed_seminar`). Storing the ID with the end would tell the two apart, and was not attempted.

**Test.** `guest_who_preceded_a_seminar_that_the_recorder_missed_is_not_recorded_after_its_end`.
