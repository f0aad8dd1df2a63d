# An RTP frame was sent without its last slice

## How it showed

A model found it by reading the code, before release 0.4.0. It needs an encoder that marks every slice or none, or a loss in the only frame of a stream.

## Cause

After 200 ms of silence a frame counted as whole. Only a progressive 4:2:0 keyframe was checked, by decoding it.

## Fix

A delta frame that lacks a slice which every earlier frame had now waits for the next packet, whose sequence number decides.

The rest is open: a second slice that comes late after frames of one, a delta frame of an encoder whose slices vary, and a lone interlaced or 4:4:4 keyframe. No header says how many slices a picture has.
Withholding every such frame would withhold whole slides too, and the station's decoder reads neither format.

## Tests

`last_frame_with_fewer_slices_than_every_earlier_one_is_not_released_with_any_marker_policy`. Open: `known_issue_late_second_slice_after_frames_of_one_marked_slice` and `known_issue_only_slide_in_444_is_sent_without_its_last_slice`.
