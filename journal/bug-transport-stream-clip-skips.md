# An MPEG-TS clip skipped after its decoder died

## How it showed

A model that tested release 0.4.0 found it. 6.5 s of sound were lost after one SIGKILL.

## Cause

The packets in the dead process and its pipe were lost, and so were all that were read before the next process could start.

## Fix

The file is read again and decoded from the keyframe before the last frame that was played. The same run loses no sound.

## Tests

In `tests/station`: `a_transport_stream_clip_continues_where_its_decoders_were_killed`.
