# Naming the lesson's bytes in the live stream

## Problem

A repair code only works if every station has the same source bytes under the same names. Recordings did not: they had local times,
repeated static screens, and sampled the pointer at their own instants. A 120 s outage cost 119.4 s of a recording for good.

## Choice

Each speaker appends its frames and events to three byte logs, and each live frame carries its record's offset. That is on-air format 3.

| Question | Options | Chosen, and why |
|---|---|---|
| Who assigns offsets? | Only speakers that record; every speaker | Every speaker. It costs three counters, and lets a recording presenter repair a guest that stores nothing. It also gives a recording one input, the logs. |
| Offsets after a crash | Keep them in the checkpoint; start new logs | New logs, under an *epoch*. A frame can be on the speaker's disk and not yet in the checkpoint, so a continued log could give one offset two contents. |
| Audio's capture time | The old age in 0.1 ms, rounded up; 16 bits of the time; 32 bits; an exact age | An exact age as a varint. The rounded age differed between copies of one frame, 16 bits alias after a pause of 6 s, and 32 bits cost 2 bytes more in the usual copy. |
| Events | Repair only; a media frame each second; literals | Literals: the log's own bytes, three times, 250 ms apart. With repair only, every station would decode all the time, and a speaker that does not record would have no name in any file. |
| The end of a turn | A literal before the release; a field of the release | A field of the release, which is repeated for seconds anyway. A guest then leaves at once, and one fade does not turn a release into a lost signal. |
| Finding a record after a gap | A marker; a checksum over the position | The CRC-32 covers the log's ID and the offset, so it needs no more bytes, and bytes in the wrong place fail it. |

## What failed

- The first audio entry had every number in full: 16 bytes or more against format 2's 12, in five copies of 100 frames a second.
  A 200 ms fade then cost 101.0 ms of video in the transport model, against a limit of 100. Later entries of a packet now code
  differences, usually in 9 bytes, which gave 100.7. Over eight keyframe sizes the means were 99.4 ms for format 2 and 100.2 for this one.
- That change also failed a test of audio under 30 ms of jitter. It was no regression: format 2 failed it on 29 of 200 seeds and
  format 3 on 33, and the test had one lucky seed. The cause was in the receiver's clock.
- Literals were first cut at a whole packet and sent newest first. A status each second then left no packet with room for a part of large
  focus areas, so those never went out. Parts are now 512 bytes.
