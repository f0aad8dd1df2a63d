# An M2TS or MPEG-PS clip froze at a step in its timestamps

## How it showed

A model that tested release 0.4.0 found it. Of two joined recordings, only the first played.

## Cause

Only transport streams of 188-byte packets had forward steps removed. ffmpeg turns a long backward step into a forward one.

## Fix

In these formats a gap of over 10 s in all media is removed, by the same amount for each. A medium that meets a gap waits until the others show whether they have it too. The station's own demultiplexer was not used for M2TS, because it does not probe streams without a type.

## Tests

In `crates/lectern-ingest/tests/sources`: `a_step_of_ten_minutes_is_removed_from_m2ts_and_program_streams`.
Open: `known_issue_joined_mpeg2_segments_of_two_sizes_lose_a_picture`. ffmpeg's decoder discards the picture that it holds when the size or the aspect ratio changes. Joins without such a change lost none.
`-flags low_delay` delivers all 6 pictures of that test, but outputs a clip with B-frames in decoding order (levels 60, 120, 80, 100 for 60, 80, 100, 120). `-threads 1` and `-flags2 showall` still lose the picture.
