# Late slices made a correct marker count as unreliable

**Found by** a model that tested real stations with GStreamer.

**How it showed.** With `alignment=nal` at 2 frames/s, GStreamer sends a frame's first slice 0.5 s before the others. Of 29 frames, none was output whole and 4 with missing slices.

**Cause.** A silence of 200 ms ended the first frame. Its other slices then counted as slices after a marker, although there had been none, so every later frame ended in silence too. One that ended at the same slice as the previous one was not checked by a decoder.

**Fix.** A marker on the late slices makes the marker reliable, so later frames wait for it. A frame whose other slices came late exempts no later frame from the check.

**Cost.** The first frame of such an encoder is still dropped, so its pictures start at the second keyframe.

**Still open.** If an encoder marks every slice and also repeats its parameter sets between the slices of a keyframe, nothing is output. A parameter set after a marker is also how frames that share a timestamp are separated. Only a script is known to send that.

**Test.** `frames_with_late_slices_and_correct_markers_are_whole_from_the_second_keyframe` and `frame_without_its_late_slices_exempts_no_later_frame_from_the_decoder`. Open: `known_issue_parameter_sets_between_marked_slices_split_a_keyframe`.
