# A second campus's recording moved the slides against the sound

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** With a second recorder whose clock was 4 s ahead, a page appeared 4 s after its sound.

**Cause.** Files were placed by their wall clocks. The sound came from the earlier file, and the pictures from the later one.

**Fix.** The export dates an overlapping file of the same turn by the median offset of the audio packets that each of the two has exactly once. A second tester showed that a turn shorter than the clocks' difference played twice, so once any two files overlap, all files of one turn are compared.

A third tester showed that a question which only the second campus had recorded stayed on that campus's clock, 20 s late. Each file now stores the ID of its recording process, and a file without common sound moves with the nearest aligned file of that process.
Files of 0.4.0 do not say who recorded them, so they stay (`known_issue_turn_that_only_a_second_campus_of_0_4_0_recorded_keeps_its_clock`).

The same tester found a lecture played twice if the clocks differed by more than its longest turn, because only an overlap started the comparison. Two process IDs in one turn now start it too (`seminar_that_is_shorter_than_the_difference_of_two_clocks_is_exported_once`).
And two campuses gave the previous **End seminar** different times, which split the seminar after it. Ends are no longer compared between different processes that recorded one turn (`previous_end_on_the_clock_of_another_campus_splits_no_seminar`). Both need the process IDs.

A fourth tester read two faults in that. A restart of the only recorder looked like a second campus, so a clip that was played again after it could be moved onto its first playback. A process whose first frame continues a recorded turn now keeps that turn's ID
(`clip_that_is_played_again_after_a_restart_of_the_recorder_is_exported_twice`). And a second campus's file was a seminar of its own if another seminar was dated between the two clocks (`file_of_a_second_campus_joins_its_seminar_across_another_one`).

The list gave the duration and the outages before the alignment. It now aligns each finished seminar of several clocks, and keeps the result until a file changes (`files_of_two_campuses_are_listed_with_their_alignment`).
That reads those files whole at the first list of each process. The seminar's start stays, because it names the video.

A model read that two files which do not overlap by their clocks needed half of the shorter one's sound in common, a guard against replayed clips. Two campuses that shared less played that part twice.
The first fix required half of the packets in the overlap that the offset implies, and another model lost 11 s to a clip of 3 s at the ends of two files. It now takes 95% of them, and at least 10 s (`short_common_part_aligns_two_campuses_unless_it_is_a_replayed_clip`).
Two files that end and start inside two bit-exact playbacks of one clip have the same packets as a true overlap, and are taken for one.

A fifth tester's two consecutive seminars became four, because the ends on both clocks cut the files, and a part without a common turn stayed apart. Parts with the ID of a seminar that two clocks recorded are now joined, unless one clock has a user's end between them
(`two_seminars_of_two_campuses_stay_two_at_every_difference_of_the_clocks`). An outage that the other campus's file fills was also still marked for its speaker (`outage_that_another_file_of_its_turn_fills_is_not_listed`).

**Test.** `turn_that_only_the_second_campus_recorded_moves_with_its_other_files`, `second_recording_of_a_turn_is_aligned_although_its_clock_is_ahead` and `turn_that_is_shorter_than_the_difference_of_two_clocks_is_exported_once`.
