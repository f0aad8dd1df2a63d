# A second campus's recording moved the slides against the sound

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** With a second recorder whose clock was 4 s ahead, a page appeared 4 s after its sound.

**Cause.** Files were placed by their wall clocks. The sound came from the earlier file, and the pictures from the later one.

**Fix.** The export dates an overlapping file of the same turn by the median offset of the audio packets that each of the two has exactly once. A second tester showed that a turn shorter than the clocks' difference played twice, so once any two files overlap, all files of one turn are compared. A turn without sound is still placed by its clock, and so is the list of seminars.

**Test.** `second_recording_of_a_turn_is_aligned_although_its_clock_is_ahead` and `turn_that_is_shorter_than_the_difference_of_two_clocks_is_exported_once`.
