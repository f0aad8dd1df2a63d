# A sparse MPEG-2 screen stayed one slide behind

## How it showed

A model that tested release 0.4.0 found it. A slide was output when the next arrived, 5.3 s later, and the last one never.

## Cause

The decoder holds a picture for reordering, and nothing drained it.

## Fix

After 400 ms without a packet, a second ffmpeg decodes from the last keyframe to the end, and its last picture is shown. The delays were 0.5 and 1.1 s, on a busy host. `-flags low_delay` was not used, because it would show B-frames out of order.

A model that tested the fix found that it showed only every fourth picture of a slow stream with B-frames: it showed a later picture before the earlier ones had arrived. Once a stream has shown reordering, a held picture now waits until its own time. MPEG-2 shows that only at its first B-frame.

## Tests

In `crates/lectern-ingest/tests/sources`: `the_newest_picture_of_a_decoder_that_reorders_is_delivered` and `a_slow_stream_with_b_frames_loses_no_picture`.
