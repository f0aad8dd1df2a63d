# Whole RTP frames were dropped if parameter sets preceded each slice

**Found by** a model that tested a fix on real stations.

**How it showed.** Of 36 frames of a screen without markers, 8 were output, and a problem said that packets were lost.

**Cause.** The check for missing slices gives ffmpeg a raw stream. Its parser begins a picture at each parameter set, so it reported the keyframe as damaged.

**Fix.** A NAL unit that repeats within an access unit is left out of the check.

**Test.** `parameter_sets_before_every_slice_make_no_keyframe_incomplete`.
