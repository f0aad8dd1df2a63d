# Two campuses' files of one turn doubled its voice

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** The level of the sound doubled, with no warning.

**Cause.** A copy needed an equal start time.

**Fix.** The later file's sound only fills the gaps of the earlier one, with a warning. Its pictures are still shown as those of another speaker.

**Test.** `second_recording_of_a_turn_does_not_double_its_voice`.
