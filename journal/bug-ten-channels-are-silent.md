# A clip with ten channels was silent

## How it showed

A model that tested release 0.4.0 found it. The pictures of a multitrack recording played without sound.

## Cause

ffmpeg cannot mix channels that have no layout.

## Fix

After that error the decoder starts again at once, and takes the channels as left and right in turn.

## Tests

In `crates/lectern-ingest/tests/sources`: `ten_channels_without_a_layout_are_heard`.
