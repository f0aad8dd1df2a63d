# A clip's metadata could corrupt its pictures

## How it showed

A model that worked on the inputs had noted it. A title that looked like a line of ffmpeg's `showinfo` filter changed the size with which pictures were read.

## Cause

Picture sizes come from ffmpeg's log, which also quotes metadata.

## Fix

Quoted lines are skipped, and the marker of a real line is random for each run of the station.

## Tests

In `crates/lectern-ingest/tests/sources`: `metadata_that_imitates_the_log_has_no_effect`.
