# An upgrade between two seminars brought the first into the second

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A campus of 0.4.0 shut down just before the end. After all stations had been upgraded, its title and replies entered the next seminar. After a timer's end, its queue and poll did too.

**Cause.** A file of 0.4.0 got rank 0, so the next presenter named a predecessor that ranked above nothing. A file from after a timer's end counted as a running seminar, and gave no predecessor at all.

**Fix.** A file whose seminar has ended, or whose presenter has released the role, ranks at the time of that. One with only expired entries counts as expired.
Any other keeps rank 0: its write time would outrank an end under an upgraded presenter, whose rank is the start of its role.

**Test.** `file_from_after_a_timer_s_end_names_that_seminar_to_a_campus_that_missed_it` failed before.

**Limit.** A file of 0.4.0 does not show a timer's end if its seminar had no open question and no poll.

**A regression of the title's rank**, from the same model: the title of such a file had rank 0, so any older one replaced it. It now ranks at the file's last presenter: `title_of_a_file_outranks_one_from_before_its_write`.

**Open.** A file of 0.4.0 has no rank for its title, which therefore ranks at its last presenter's time. A model on real stations showed that it then outranks a release, or a correction early in an outage:
`known_issue_title_of_a_file_of_0_4_0_outranks_a_later_release`. With rank 0, an upgraded presenter's correct title yielded to a replaced one at every station.
