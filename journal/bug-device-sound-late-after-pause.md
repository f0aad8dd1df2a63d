# A microphone's sound was late after a pause of its station

## How it showed

A model that tested release 0.4.0 found it. After a pause of 0.5 s, sound played 885 ms after it was spoken, against 402 ms before.

## Cause

The backlog in the pipe counted as a studio's burst, which is buffered for 3 s.

## Fix

A device has a single burst buffered only up to 100 ms. Bursts that recur are still buffered.

## Tests

`the_backlog_of_a_paused_device_is_not_buffered` in `crates/lectern-ingest`.
