# Audio deadlines without a shared clock

## Problem

Audio must play within 400 ms of capture at a station that never transmits. The receiver takes the lowest
transit time that it has seen to equal the channel delay that the sender announces. The last copy of a frame
arrives only a few milliseconds before its deadline, so an error of 3 ms in one direction breaks the promise,
and 10 ms of caution in the other raises audio loss from 1.05 to 1.15 times its floor.

## What went wrong, in order

| Symptom | Cause | Fix |
|---|---|---|
| Up to 1.9 ms late in 3.5% of random scenarios | A joiner's estimate rested on one to three jittered or reordered packets. | An uncertainty that shrinks with the packet count. |
| Up to 2.2 ms late in 4%, all with 10 ms of jitter | The announced minimum came from the idle slot. Jitter that preserves order lifts the minimum of a full slot by 3 to 5 ms. Forty packets of caution were too few. | The sender's minimum spans 0.5 to 1 s instead of 10 to 20. Receivers also sample control packets, and scale the uncertainty with measured jitter. |
| A source's first frames were dropped | The larger uncertainty reached the nominal playout time. The change was pushed with failing tests and fixed minutes later. | The uncertainty is capped below the playout margin. |
| 250 ms of audio at 409 to 424 ms, at every station of a real run | A 49 ms stall left a queue that a full slot drained at only 2 ms per second. Receivers adopted it as a clock step after 1 s, before the sender announced it. | A step is adopted after 3 s. The pacer drains a queue when the echo delay rises. |
| Up to 11 ms late at the start of a grant, with 30 ms of jitter or more | The delay measured in the idle slot was lower than any that receivers saw. | Audio packets carry an upper bound of the delay, which receivers use for their first 2 s. |
| Audio loss of 1.13 times the floor on a busy host | A 20 ms read batch left 12 ms for scheduling delay, so frames that had arrived in time were dropped. | A station with no RTP output and no browser outputs audio one batch early. |

## Heavy loss

Random seed 6881 played two frames 7 and 27 µs late, just after 4 s of 99% loss. The minimum had risen past the packets that
the uncertainty still counted. Twenty seconds of that loss with 10 ms of jitter (`sparse-clock-samples`) failed most seeds:

| Uncertainty | Failing seeds |
|---|--:|
| From all packets since the last gap of 1 s | 260 of 300 |
| Plus the rise since a packet last reached the minimum. A late packet reaches it too, which resets the sum. | 185 of 300 |
| The packet count is halved every 2 s (chosen) | 0 of 1,440, at 80% to 99% loss and 2 to 30 ms of jitter |

## The first seconds of a grant

A modem that delivers every 125 ms lost over 5% of the first 3 s of audio in 13 of 60 seeds, and one random scenario in 20,000 did the same without bursts. We guessed one cause, and there were three.

| Cause | Change | Gain |
|---|---|---|
| The jitter was a mean over 32 packets, and a burst has 55. It fell at the end of each burst, so the uncertainty rose past the schedule and a whole burst was dropped. In the first burst it was 0, because each packet was a new minimum. | The mean transit time of 256 packets, less the lowest. | With the next change, 0 of 70 seeds fail. |
| A frame behind a lost one waited until 12 ms before its deadline, and was then dropped if the uncertainty exceeded 9 ms. | The wait ends earlier by the uncertainty. | Not measured by itself. |
| With 10 ms of jitter, the third copy arrived too late, since the sender ignored up to 15 ms. At 10% loss, two copies lose 1%. | It ignores 6 ms for audio. | Loss in `lossy-grant-starts` fell from 0.74% to 0.21%. |

Ignoring only 3 ms gave 0.08%, but ordinary hosts have that much jitter, and would send their last copy earlier into each fade.
A first version added each fall of the minimum to a mean excess. It forgot the minimum's rise of 500 ppm, which doubled the loss of 20 ms frames.

## Choices

- **A minimum that rises by 500 ppm, not a windowed minimum.** A backlog read after a pause can fill a whole
  window with late packets, which would then play as if on time.
- **The cost of the 3 s:** if a sender's clock stands still, as in a host suspend, its audio returns after
  3 s instead of 1 s. The test of that case changed with the constant.
- **Nominal playout 35 ms before the deadline.** It was 25 ms until listeners began to read their socket
  every 10 ms. Only frames after a loss wait longer.
- **Three copies of each frame.** By calculation, two lose 1.16 times the floor in rain, because every frame
  near a fade then rests on one packet.

## A frame between two batches

The independent check found a listener that dropped up to 19 of a speaker's first 300 frames under 30 ms of jitter, with no packet lost. At the highest
uncertainty a frame has 8 ms from its output time to its drop, and a listener sleeps for 10. The simulator does not batch, so no search could see it.

Advancing the output from 16 ms of uncertainty, not 24, halved the loss in a model of batches, and changed the pacing of every speaker's first frames. A batch now
ends 7 ms before the first frame's drop. That shortens no batch while the uncertainty is under 15 ms. Real listeners then lost at most 1 of the 300 frames, in eight grants.

## Audio that played on arrival after a sender's pause

After a speaker with RTP input was paused for 4.7 s, its audio once played at 272 ms for the rest of the run, before any repeat could arrive. We suspected the
RTP capture clock, but that moves a frame by at most 65 ms, and eight pauses at arbitrary instants all returned to 370 ms. A shim that stops the
station just before it sends reproduced it in both runs, with pauses of 1.5 and 4.7 s. RTP had nothing to do with it.

That packet's echo has the pause in its delay, so the sender announced an upper bound of 5 s. A receiver that has just had a gap takes that bound as its uncertainty, and the
audio schedule forgot uncertainty at 250 µs a packet, which is three minutes. The sender now ignores a rise of 250 ms until later packets confirm it. The
schedule retains at most 130 ms, for shorter pauses and for senders of 0.3.0; by calculation that decays in 4 s.

## Wall-clock steps in short stalls

The test of wall-clock steps failed on a loaded host, where any thread can stall for 20 ms. Reading the conversion of arrival times showed two causes.

| Cause | Change |
|---|---|
| The test steps the process's clock but not the kernel's timestamps, as libfaketime does. No timestamp was plausible afterwards, so every datagram got its read time. A stall then looked like jitter of the channel, and RTP frames were dated from before it. | The offset that last converted a timestamp is tried when neither reading of the wall clock fits. |
| After a real step, all queued RTP frames were dated from the start of the stall, although only one offset was plausible for each. | In a stall of up to 100 ms each datagram keeps its exact time, or the earlier of two. |

After such a step, 40 stalls of 20 ms at the receiver lost 8 and 13 frames in two runs before the change, and none after it or without the step. Stalls of the sender lost none either way.
Two of three steps in a sender's stall of 80 ms left a gap before, and none does now.

## A first packet from a backlog

Runs on a host with 25% steal had two or three `audio_playout` violations. We expected stalls between the check of a frame's deadline and its
send, which no program can prevent. To find out, a script stopped processes for 25% of the time, in exponential stalls of up to 180 ms, during 60 s runs
of 24 stations with four speakers in rain. A frame that is late in the station's own log was late before its hand-over began.

| Release 0.3.0, stalls of 20 or 50 ms on average | Violations in each run, of about 550,000 frames |
|---|---|
| Only the stations stop | 0, 0, 0 |
| Only the bus and the observers stop | 0, 2 |
| Both stop | 5, 0 |

All seven were in the own log, up to 74 ms late, at a station that had just started. Its first packet was the oldest of the backlog that the bus delivered
after a stall. The receiver took that packet's transit time for the channel delay, and played its repeated frames before the rest of the backlog
could correct the estimate. A modem that stalls would cause the same.

A receiver now plays no audio of a grant until it has handled a packet that arrived 40 ms after the first. That counts arrival times, because the station
itself may stall in the middle of the backlog. A frame that is new in the first packet is not due for another 70 ms or more. With 480 restarts in each run and stalls of 30 ms on average:

| | Violations in three runs |
|---|---|
| Before | 35, 25, 23 |
| After | 0, 1, 0 |

The one that remains was on time in the own log and 13 ms late at the RTP output, so the stall fell into its hand-over. A fourth pair of runs ended early without a report, for an unknown reason.

We rejected waiting until transit times stop falling, without a trial: on a modem that delivers in bursts they never do. A backlog that takes over 40 ms to drain can still mislead a new receiver.
