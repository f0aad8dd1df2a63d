# Slot and presenter arbitration

## Problem

The twelve reviewed rules that we started from let two senders overlap in 39 of 20,576 simulated fault mixes, and ended one grant early.
One echo renewed a 5 s lease, and a rival's fade could hide that one packet. We never built those rules; the figures are the review's.

## Options

| Option | Result |
|---|---|
| Receivers follow a grant only after its holder confirmed it | Reasoned only. Adds a channel delay to floor access, and two holders can still both be confirmed. |
| One short lease for everybody | Reasoned only. Safe, but every 200 ms fade would stop the lecturer's media. |
| One long lease, and a rival restarts its wait after any fade | Reasoned only. In rain, about half of all 5 s waits hold a fade, so cold starts miss 8 s. |
| Three run lengths, each earning a right that outlasts the gap which could hide it | Built. See `docs/protocol-arbitration.md`. No overlap in any run below. |

## Results

In the simulator, in rain, unless stated. These precede the last two fixes in the next table.

| Measurement | Result |
|---|---|
| `question-rush`, seeds 101 to 104 | Access p50 1,314 to 1,377 ms, p99 2,264 to 2,708 ms, 46 grants, control mean 0.74 to 0.76% |
| `cold-start`, 1,000 seeds | Median 5,918 ms, p99 7,824, one seed over 8 s (8,126). One real run: 5,931 |
| `takeover`, 10 seeds | 5,889 to 5,943 ms |
| `long-queue` | All 151 stations served |
| Random scenarios with the generator limited to audio (about 5 times faster), 2 × 10,000 | 0 and 4 arbitration failures |

## What failed

| Found by | Failure | Fix |
|---|---|---|
| Model check, case 13 | Two presenter requests withdrew and returned with a longer wait, forever. 200 random mixes had missed it. | The priority grows only while somebody presents |
| Mutated packets | With an underestimated delay every bid timed out, and the late echoes prevented probing | Each failure extends the wait |
| Explorer, storm | Each fade during another's reservation restarted the 5.25 s wait: 10.3 s to a first grant | A reservation after the gap cancels that; claims don't age in a fade |
| Explorer | A holder relayed a grant that it had last heard before a long cut | Stale grants are not relayed |
| Explorer | A 10 s minimum of the delay came from the idle slot, so audio played up to 4 ms late | 0.5 to 1 s window |
| Explorer | A holder at 99% loss took its missing echoes for a cut uplink and left | It needs 100 control packets of others without an echo |
| Explorer | A suspended holder played its successor for 27 ms while naming itself | It follows only what it names |
| Explorer | Two presenter requests in a row fell silent and blocked the role for 12 s | A request too short to have won is ignored. Two longer ones can still do this. |
| Random mixes | After a cut, a station named a superseded holder from its first packet | It waits 80 ms for the successor |

Wrong guess: that seniority gives equal turns. Of 150 continuous requesters, each got 3 to 8 turns around a mean of 4, probably because a
newcomer has no queue delay and can take a second slot while the front of the queue contends for the first. Nobody starves, so we left it.

## Probes from 300 stations with cut downlinks

Stations that have heard a holder align their probes on its clock, and `cut-requesters` passes. Those that never heard one cannot.
On `cut-requesters-from-start`, seeds 1 to 4:

| Probes | `screen_freshness` violations | Worst screen delay |
|---|---|---|
| One every 0.9 s | 8, 14, 9, 10 | 3,250 to 4,011 ms |
| A pair every 1.9 s (chosen) | 1, 0, 0, 0 | 1,895 to 2,134 ms |

Seed 1 broke the promise on a full-motion screen, and its test was wrongly narrowed to the other promises. With the later repair schedule and film
keyframes, seeds 1 to 6 pass, and the test asserts every promise again. A longer
period would put every cold start whose first probe meets a fade (about 3%) past 8 s.

## Can the model check fail?

It visits 371,000 states. Each of these edits to the real code was caught:

| Edit | Broken properties |
|---|---|
| Any run renews the full lease | One sender per slot |
| Takeover after 4.5 s | Stable at the holder, one presenter |
| Reception gaps ignored | One sender per slot, one presenter |
| A presenter doesn't wait for the others to be idle | One presenter |

## Cases that no protocol passes

1. **A silence that starts inside an outage.** Station R is cut from time 0 to 4 s, and no other holder transmits. In one run the holder falls silent
   at 0 s and must be gone at 8 s. In another it falls silent at 3.9 s and must be named from 7 s to 8.9 s. R receives the same packets in both.
   The checker accepts `unknown` here unless a description reached R after the outage, so we have no rate for it.
2. **A change hidden by an outage, then silence.** R is cut from 0 to 2 s; A releases, B wins, is established and falls silent, as does everyone else.
   From 5 s R must not name A. With a fade of 1 s instead, and A silent from 1 s, R receives the same and must name A until 6 s.
3. **A superseded holder that receives nothing.** With its downlink alone cut, it must keep its grant. With both links cut and a successor that is now
   silent, it must not name itself. It receives nothing in both, and a new station that hears only its announcements is in the same position.

Failures of the second kind occurred once in the 20,000 audio scenarios (for 0.17 s; a shorter grant timeout would have passed that instance). The
third occurred once there (0.19 s) and once in about 2,500 with full media (0.77 s).

Open: in 1 of the 20,000, the fourth slot of a contested cold start stayed free for 10.15 s. We did not establish the cause.
