# An upgrade between two seminars brought the first into the second

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A campus of 0.4.0 shut down just before the end. After all stations had been upgraded, its title and replies entered the next seminar. After a timer's end, its queue and poll did too.

**Cause.** A file of 0.4.0 got rank 0, so the next presenter named a predecessor that ranked above nothing. A file from after a timer's end counted as a running seminar, and gave no predecessor at all.

**Fix.** A file whose seminar has ended, or whose presenter has released the role, ranks at the time of that. One with only expired entries counts as expired.
Any other keeps rank 0: its write time would outrank an end under an upgraded presenter, whose rank is the start of its role.

**Test.** `file_from_after_a_timer_s_end_names_that_seminar_to_a_campus_that_missed_it` failed before.

**Limit.** A file of 0.4.0 does not show a timer's end if its seminar had no open question and no poll.

**A regression of the title's rank**, from the same model: the title of such a file had rank 0, so any older one replaced it. It now ranks at the file's last presenter: `title_of_a_file_outranks_one_from_before_its_write`.

**A regression of that**, from a model on real stations: the title then outranked a later release, and a correction early in an outage. A station names its presenter for about 5 s of an outage, and a clearing has the rank of the title's entry.
The rank is now 10 s lower if the presenter fell silent, and the title yields to any clearing until a presenter has ranked it.
`title_of_a_file_yields_to_a_later_release` and `title_of_a_file_yields_to_a_correction_from_before_its_outage_was_detected` failed before.

**Options.** With rank 0, an upgraded presenter's correct title yielded to a replaced one at every station. Ranking a clearing at the time of the release would let any campus's fast clock erase later titles, also without an upgrade. That was reasoned, and not built.

**Cost.** A clearing has no time on air, so an earlier one wins too: `known_issue_title_of_a_file_of_0_4_0_yields_to_an_earlier_release`. That takes a presenter that missed a whole turn, a crash of that turn's presenter, and an upgrade of every
campus that has the title. The old bug took one upgrade during a release, so the fix stays.
