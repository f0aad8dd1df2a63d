# An RTMP screen that rested for 12 s was disconnected

## How it showed

A model that tested release 0.4.0 found it. The encoder exited at its next slide, and 2 of 4 slides arrived.

## Cause

A read timeout was the only way to free the port from a dead connection.

## Fix

The timeout is gone. After 12 s of silence a second process listens on the port, and an encoder that connects there replaces the silent one.

## Tests

In `crates/lectern-ingest/tests/sources`: `an_rtmp_encoder_may_rest_and_is_replaced_only_by_another`.
