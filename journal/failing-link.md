# A failing link

## The problem

A slot that fell to 300 kbit/s lost 99.9% of its sound, at 750 the deck froze while the camera went on, and the camera came back 14 s after the capacity did.
Jitter of 100 ms lost a third of the sound, although every packet was in time. The causes were separate:

| Symptom | Cause |
|---|---|
| No response to a fall to 300 | The estimate had a floor of 400. A queue that three cuts did not remove was taken for a longer path, and the full rate came back. |
| The same, for a speaker with only audio | Only a full slot was judged. |
| Frozen deck at 750 | Audio took 429 kbit/s with its late copies. Each video frame of 300 bytes had a repair symbol of 1,344. Video outranked the page. |
| No camera for 14 s | A probe gained 16%, took 0.8 s, and the encoders waited until the probes had ended. |
| Audio dropped under jitter, and played late at 250 | A receiver subtracted the sender's *lowest* delay of the last second from its own lowest of all time. With a queue or jitter these are different packets. |

## Measuring the capacity

| Attempt | Result |
|---|---|
| A floor of 100 kbit/s, longer echo gaps in an overflow, and a faster drain. Probes as before. | The fall is followed. But at 200 kbit/s a packet takes 25 ms and a probe's queue is 30, so probes overshot: 1.4% of the sound lost on a clear channel, and up to 3.4%. |
| **The airtime of single packets, and no probes while it is precise.** | 0.00% at 200 to 750 kbit/s. The camera is back in 0.5 to 0.9 s, for 9.4 s. |
| Airtime at every rate | At 4,500 kbit/s with 10 ms of jitter, and at 2,000 with bursts of 20 ms, the modem overflowed. An airtime of 2 ms is too near its error, so only slow slots use it. |
| Trust it again as soon as one bound matches the estimate | Behind a token bucket, a small queue looks like airtime, and the sender overflowed it again and again. A refuted bound now rests for 10 minutes. |
| Any echo gap of up to 190 ms is an overflow | A fade of 200 ms beside a growing queue cut 4,000 kbit/s to 1,250. The limit now follows the mean gap. |
| Probe whenever the bounds are under 90% of the estimate | With 30 ms of jitter at 200 kbit/s, probes lost 3.4% of the sound. At 65% it is 0.01%. With 50 ms of jitter they still lose 4% to 9% under 400 kbit/s. |
| The jitter's threshold for every queue | In an overflow, the few packets that pass made the noise so large that the threshold exceeded the queue: up to 79% of the sound lost with 30 ms of jitter. A queue of 50 ms with a quarter of the bits missing now always counts. |

**Wrong guess:** that a faster return needs bolder probes. The echoes already had the answer: a packet that took 25 ms takes 1 ms once the capacity is back.

## The clock

An audio packet now says when an earlier one came back to its sender. Every station got that broadcast, so the two arrival times give the clock offset without any assumption about delay.

| Attempt | Result |
|---|---|
| Clamp the old estimate to the range of the last 3 s of comparisons | Audio loss under 100 ms of jitter fell from 32% to 0. But a backlog without arrival times looked like a new offset, and audio was played 3.7 s late. |
| **The same, only while four blocks in a row agree** | The same gain, and no late audio. |
| Report only the newest echo | Not built. Behind a bursty modem that is the packet that waited least, so a receiver whose bursts have another phase would play late by the difference. |

The emulator's jitter and bursts are common to all stations, which is the case that this solves. Where each downlink has its own, the old estimate and its margin remain.
The first reports of a turn arrive after about 1 s, so its first 25 frames or so are still lost behind such a modem.

A station that starts while the modem's queue fills takes that queue for the path, and plays up to 80 ms late until the sender's next echo. Waiting for packets without sequence gaps did not help,
because the queue fills before it drops anything. Only a wait for the first echo reports would, and that makes every join 0.7 s slower.

A holder without echoes gives a station the whole screen in 1.2 s, which leaves no margin in the 2 s after an uplink cut: 3 of 8 variants of one regression scenario were stale for up to 60 ms, and 7 of 8 with format 3. At 1.1 s none was, but the stream then exceeded a fifth of the slot and `fade-at-echo-return` failed, so it stays a known failure.

The old estimate halved its sample count every 2 s. Its uncertainty jumped, and dropped frames in 29 of 200 runs with 30 ms of jitter. With a continuous decay none does, apart from frames in the first 40 ms.

Format 3 added enough header bytes to take the video that a 200 ms fade costs from 99.4 to 100.7 ms. Idle repair stopped aiming at a frame 8 ms before its deadline, and needs 5.3. At 6 ms the cost is under 100 again.
