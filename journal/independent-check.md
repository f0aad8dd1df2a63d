# The independent check

## Problem

The stations, the bus, the runner and the checker share their authors' assumptions, and most of the
checker's evidence is the stations' own logs. Someone who wrote none of that code checked the promises
with separate tools, and then read the checker against them.

## Promises listed

| Group | Checked from outside | Not checked from outside |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | All eleven, and the limit on suspended media | The metrics; more than eight stations |
| Interfaces | Bit-exact RTP, ports, payload types, one SSRC and sequence per port, datagram size, pacing, SIGTERM, exit statuses | SDP files, `/metrics`, tokens, multicast, key changes |
| Soft state | Pointer, 256 focus areas, a 64 kB description; questions through withdrawal, cuts and a presenter's death | The browser console |
| Known faults of other systems | Encoder restart, SPS and PPS sent once, RTP input counters wrapping, cuts of 2 and 30 s, a 3 s pause | Clock steps, two hours of drift, two interfaces, small buffers, recording |

## Method

- **Real stations.** Python tools, kept out of the repository, drove eight `lectern station` processes through
  the documented interfaces. Their relay had 270 ms of delay, 3 or 5% loss, 200 ms fades, duplicates, truncated
  packets, collisions and cuts. Each input frame (x264 video and screen near the rate limits, and Opus-framed
  audio) carried its sender and index, and the sinks used kernel timestamps. `/api/state` was polled at 10 Hz.
  Four plans of about 85 s killed, paused, restarted, cloned and cut off holders, requesters and receivers.
- **Scenario files.** 88 unusual files: 68 legal, 17 invalid, and 3 that no protocol can pass.
- **Review.** Each sentence of the promises was compared with the checker's code.

## The checker was looser than the promises

Each row is fixed. All but the last have a new test in `tests/checker`. 1,200 random scenarios passed
under the stricter rules, so none of them had hidden a frequent fault of the protocol.

| What passed | Promise |
|---|---|
| A partial or foreign description, label or rectangle, while its timer ran | `state_sync` |
| A question that never reached the presenter, or that nobody asked | `state_sync` |
| Transmitting forever after withdrawing an unlisted question | `silent_receivers` |
| One late audio frame per source after a pause, even one that had not yet arrived | `audio_playout` |
| A predicted frame output twice | `frame_integrity` |
| A new station saying `free` for a silent holder in the first 3 s of that grant | `agreement` |
| A grant reported and dropped without a broadcast, counted as progress | `floor_progress` |
| An earlier holder's keyframe repeated on the RTP output under a new holder | `observer_agreement` |
| A stall of the bus in the last 0.5 s of a run (it now samples every 250 ms) | `host_overload` |

No scenario action asked a question, so that part of the checker had never run. With `ask_question` added,
a question failed `agreement` falsely, because its asker does not report its brief grant. The bus's log now
attributes that grant.

## Changes made after a failing test

| Change | Verdict |
|---|---|
| c4f3039: a screen that is off leaves the source list | As strict: one exact list is still required. |
| b8847f2: the RTP output may repeat a keyframe | Too broad; fixed above. |
| 24a8a9c: a lone holder does not exercise `floor_stability` | As strict: its grant is never established. |
| 2e69173: another sender's frame is stale; bus health ends with the run | Stricter; and too broad, fixed above. |
| 6100784: only a packet that names the presenter describes that role | As strict. It had no test, and now has one. |
| a81654b: the largest cold size during the wait | As strict, and stricter for a later large item. |
| df7c985, a76852f: more stations and time in random scenarios | As strict: they add to every draw and change none. |
| 7b07ea9: size changes in `keyframe-fade-*.toml` | As strict for keyframes, but it dropped slide changes under a fade. Those are back as `slide-fade-*.toml`. |
| The test of `cut-requesters-from-start` permitted stale screens | Not as strict. It asserts every promise again. |
| A description of a silent holder expires with a long outage | Looser than the literal text after over 1 s of outage, where `floor_stability` already permits dropping the grant. Kept and documented. |

## Wrong guesses

The first runs showed audio up to 25 ms late, stale screens and senders over the slot rate. The relay
timed each packet when it read it, so its own stalls on a busy host became queues in a full slot. With
kernel timestamps, those results disappeared except during relay stalls of over 1 s, which the tools now report.

## Result on 2b3456c

The plans with crashes and with cuts passed. The other two failed on the first two findings below and on nothing else.
Over 2.0 million audio frames and 660,000 pictures, none was altered or out of order. The oldest audio frame was
397.2 ms old, the slowest join took 1.65 s, and a holder's control traffic peaked at 151 kbit/s.

85 of the 88 scenario files gave the expected exit status in the simulator, as did all 23 that were also played
on real processes. One of the other three rightly fails `coverage`, because loss over 5% excuses every sample.

| Open on that commit | Reproduction |
|---|---|
| **Questions are lost.** A restarted presenter announces an empty queue, and every station discards its copy. Running askers transmit their questions again; those of a restarted asker are gone. | Ask a question and restart the asker. Then restart the presenter and request the role there. 3 runs of 3. |
| A holder names itself after 8 s of silence. The checker excuses this, because the holder cannot tell which link is cut. | Cut the only holder's uplink for 14 s. |
| Audio is late at the start of a grant under heavy jitter, by 11 ms in one run. | Four `motion` senders, simulated. `jitter_ms` of 20, 30 and 50 fails 0, 4 and 9 seeds of 12. |
| A contested cold start takes 10.4 s on a much slower channel. | Four requesters with `delay_ms = 800`. 540 passes. |
| The error for `duration_s = 1e300` prints all its digits. | |
