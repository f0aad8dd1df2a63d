# Late sound was not recorded, or recorded twice

**Found by** two models, one that recorded a turn at eight playout delays and one that tested from outside.

**How it showed.** With a playout delay below the channel's delay, every audio frame is late.

| Station | Got |
|---|---|
| A listener, if the speaker had no picture | 0 or 1 of 600 frames |
| The speaker's own, with a camera | Its last 124 frames twice |
| Either, at a delay over 500 ms and with a fade at the start of the turn | The first frames were repaired and played, but not recorded |

**Cause.** Only a played frame started a recording. Late frames did not advance the feed's newest index, so the speaker's release added them again.
And the first frame in a long playout buffer was recorded as if nothing could precede it.

**Fix.** A late frame starts a recording, and advances the index. A stream's first frame is recorded when it is played, and the first write follows sooner, so that a kill costs no more.
Late frames that a joiner outputs after its first played one are still left out, which was 40 ms in the test.

A model that tested this fix found that at a playout delay of 1,000 ms, a camera that started 0.7 to 1.3 s after the sound started a second file: its first frame was played after the header was written.
Recording that frame from the buffer could again lose repaired frames before it, and a stream's first index is random. So the buffered keyframe only gives the header its track (`declared_camera_continues_the_file_unless_its_codec_differs`).

**Test.** `each_frame_is_recorded_once_at_every_playout_delay` and `frames_that_are_played_after_a_fade_are_recorded`, in virtual time.
