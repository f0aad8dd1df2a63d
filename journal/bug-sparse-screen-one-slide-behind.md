# A sparse MPEG-2 screen stayed one slide behind

## How it showed

A model that tested release 0.4.0 found it. A slide was output when the next arrived, 5.3 s later, and the last one never.

## Cause

The decoder holds a picture for reordering, and nothing drained it.

## Fix

After 400 ms without a packet, a second ffmpeg decodes from the last keyframe to the end, and its last picture is shown. The delays were 0.5 and 1.1 s, on a busy host. `-flags low_delay` was not used, because it would show B-frames out of order.

## Tests

In `crates/lectern-ingest/tests/sources`: `the_newest_picture_of_a_decoder_that_reorders_is_delivered`.
