# The end of a studio's stream was cut

## How it showed

A model that tested release 0.4.0 found it. When an encoder with x264's default lookahead stopped, about its last 1.4 s were not played.

## Cause

The encoder sends its lookahead at once. Those packets are early, so the jitter buffer looked too long and was cut.

## Fix

An offset that has been right for a second is cut only if packets still arrive early 0.5 s later. A stream without sound has no such buffer: its last pictures are sent as they arrive.

## Tests

`the_lookahead_of_an_encoder_that_ends_is_played` in `crates/lectern-ingest`.
