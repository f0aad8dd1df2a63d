# A truncated clip listed no problem

## How it showed

A model that worked on the inputs had noted it. The clip just ended early.

## Cause

ffmpeg logs the truncation and exits with 0.

## Fix

That message becomes a problem, for MP4 and Matroska.

## Tests

In `crates/lectern-ingest/tests/sources`: `a_truncated_file_is_named`.
