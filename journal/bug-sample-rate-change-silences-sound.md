# A change of sample rate silenced MP2 and MP3

## How it showed

A model that tested release 0.4.0 found it. 9.4 s of sound were lost after a change from 44.1 to 48 kHz.

## Cause

ffmpeg 5.1 gives the first frame after the change a timestamp in the wrong unit, and its multiplexer repeats that until the true ones catch up.

## Fix

A filter drops a frame of 576 or 1,152 samples that follows a gap of over 0.2 s, before it reaches the multiplexer. The same run loses 0.1 s. Such a stream also loses one frame after each pause.

## Tests

In `crates/lectern-ingest/tests/sources`: `mpeg_audio_continues_when_its_sample_rate_changes`.
