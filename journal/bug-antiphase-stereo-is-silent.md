# Stereo in opposite phase mixed to silence

## How it showed

A model that worked on the inputs had noted it. A balanced microphone on a stereo input has such a signal.

## Cause

The mix was the mean of left and right.

## Fix

ffmpeg now writes stereo. The station inverts the right channel while the sum is 10 dB under the difference.

## Tests

In `crates/lectern-ingest/tests/sources`: `sound_keeps_its_level_in_every_layout`.
