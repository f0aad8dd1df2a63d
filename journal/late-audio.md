# Late audio, and a playout delay for each campus

## Problem

At 400 ms a campus in `storm` loses 8.6% of the speech, which is the floor. A longer delay helped only if the sender had it too, because its last copy left 120 ms after capture.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Two more plain copies, 13 to a packet | 14 packets a second | Chosen. A station of 0.3.0 with a longer delay uses them too. |
| The same copies in the regular packets | 5% fewer bytes, and every audio packet half as long again | Not built |
| A code over several frames | Perhaps half | Not built. It needs a new body, and would gain at most 6 ms of screen delay. |

The figures are from the `evaluate` example, with 16 senders, 8 receivers at 1,000 ms and 120 s of `storm`.

| Beside | Audio loss |
|---|--:|
| AV1 films, screen recordings or slides | 0.53% to 0.54% |
| Full-rate H.264 `scroll` | 6.7% |
| Full-rate H.264 `film` | 8.8% |

The copies cost AV1 films 13 ms of screen delay p99 and 0.09 points of video loss. A full slot sends none, because 14 packets are over a third of its spare capacity.

## Wrong guesses

- **That idle packets would do.** At the lowest priority the copies waited behind each slide's bursts, and a lecture with 80 kB slides lost 1.2%. They now go first whenever a quarter of the slot is spare.
- **That a sender's own delay is the shortest.** A speaker started with 670 ms gave a listener at 400 ms one copy, which broke `media_continuity` in 1 of 500 random scenarios. The first three copies now meet the default
  deadline, and a fourth meets the speaker's.

Late discardable video frames were dropped, and so were missing from recordings. That rule is deleted: they are output like other late frames.
