# An RTP frame was sent without its last slice

## How it showed

A model found it by reading the code, before release 0.4.0. It needs an encoder that marks every slice or none, or a loss in the only frame of a stream.

## Cause

After 200 ms of silence a frame counted as whole. Only a progressive 4:2:0 keyframe was checked, by decoding it.

## Fix

A delta frame that lacks a slice which every earlier frame had now waits for the next packet, whose sequence number decides.

No header says how many slices a picture has, and the station's decoder reads neither 4:4:4 nor interlaced video. Withholding every such frame would withhold whole slides too.
So any other frame that silence ended now waits while ffmpeg decodes its reference chain on another thread. If ffmpeg reports damage, the frames up to the next keyframe are dropped and a problem names the loss.

**Cost.** Such a frame is later by one run of ffmpeg. At a load average of about 80 on 14 cores, that took 0.3 to 0.5 s for three small pictures, and 1.3 to 2.1 s for a chain of 60 in 1920x1080 (0.4 s of processor time).
Frames with a correct marker never wait. Without ffmpeg the frame passes as before.

## What failed

A second slice that comes late, after frames of one marked slice, stays open. Until it comes, the headers equal those of a correct encoder with one slice, which is the commonest kind.
Only the check above could tell them apart, and it would run on every frame of that encoder: the times above, up to 30 times a second. A decoder that stays open would still add its decoding to each frame, 7 ms of processor time for ffmpeg in that chain, and the station's own does not read every profile.

## Tests

`last_frame_with_fewer_slices_than_every_earlier_one_is_not_released_with_any_marker_policy`, `only_slide_in_444_is_not_sent_without_its_last_slice`, `only_interlaced_slide_is_not_sent_without_its_last_slice` and
`delta_frame_of_an_encoder_whose_slices_vary_is_not_sent_without_its_last_slice`. Open: `known_issue_late_second_slice_after_frames_of_one_marked_slice`.
