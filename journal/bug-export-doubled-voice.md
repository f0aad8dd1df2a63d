# Two campuses' files of one turn doubled its voice

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** The level of the sound doubled, with no warning.

**Cause.** A copy needed an equal start time.

**Fix.** The later file's sound only fills the gaps of the earlier one, with a warning. The picture shows the latest file of the turn that has no outage.

**Test.** `second_recording_of_a_turn_doubles_neither_its_voice_nor_its_camera`.
