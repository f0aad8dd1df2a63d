# Of two programs on one map PID, the wrong one was sent

## How it showed

A model that tested release 0.4.0 found it. 0 pictures of the first program and 10 of the second arrived.

## Cause

A map was matched by its PID alone.

## Fix

It is matched by its program number too. A later program is not used until the earlier ones' maps have arrived, or some map has arrived twice.

## Tests

In `crates/lectern-ingest/tests/sources`: `the_first_of_two_programs_with_one_map_pid_is_used`.
