# Winners and successors that nobody heard

0.3.0 listed three arbitration failures without a proof, and 20,000 random scenarios and one aimed scenario gave five more. Each was read as a timeline of
one slot's packets, with their receivers, the views and the faults. All figures are from the simulator.

| Case | What the packets showed | Outcome |
|---|---|---|
| A pause of 5.5 s with a rival, and seed 41708265 | A listener lost the winner's first announcement, so it recorded the winner's media as a rival's. The predecessor's release then looked contested, and the winner was held down on its own account. | A release is contested only if its grant was sending. 5 of 40 seeds failed before, and 0 of 204 after. |
| Seed 41706783, `single_sender` | A table restored a predecessor's receiver, which inherited its successor's "not held down" and output a slide from its hold-down. The review had blamed the checker's estimate, but this was a fault too. | A restored receiver waits for its next packet. |
| Seed 41700905, `unheard-winner` | A reserver's uplink failed at its win, and the next claimant won 0.5 s later. | It waits. See below. |
| `unheard-presenter` | A presenter without echoes heard another holder request the role, and kept it. | It yields: nobody requests until it has heard 5 s of silence. |
| `unheard-successor` | A holder without video resumed its full rate with no lease, which gained it nothing. | Only video or a file resumes early. With video, run a is the limit `silent-successor`. |
| Seed 41705320 | The successor died at 25.84 s, and its predecessor, cut off for 14 s, returned at 27.69 s with no relay left. It must resume its video by about 30.4 s, and is the holder from 30.84 s in any case. A listener cannot know before 31.14 s that the successor stayed silent. | A limit: 30 frames are due before then, and 15 may be lost. `return-in-flight` is the pair of runs. |

## Waiting for a silent reserver

The first winner cannot stop its video: a cut of its downlink alone looks the same, and that is one fault where the collision needs three. So the second must wait, but
only as long as `floor_progress` allows. The hard part was the start of those 10 s, since the station that wins is not the one that has asked longest.

| The wait ends | `floor_progress` failures that it added to 60,000 random scenarios without media |
|---|--:|
| 8.5 s after the first claim in the slot, or the own request | 8 (of 55,000). In a cold start the last slot's first claim comes 1.5 s late. |
| 8.2 s after the first claim in any slot | 5. Earlier speakers' claims also used up the wait, which a scripted test showed. |
| The same, of a requester that has not won. A reservation whose start was missed counts as 5.25 s old. | 2 |

That is a trade. In an aimed scenario, in which a winner's uplink is cut at its win and its downlink soon after, 255 of 600 seeds fail without the wait and none with it. Those
failures silence a speaker for up to 5 s. The added ones start a speaker 0.3 to 0.9 s late, and need at least one more fault or a storm. We kept the wait.
`question-rush` has the same access times with and without it, on each of 12 seeds.

A round is lost when a fade hides the highest bidder's echo, so we let such a bidder reserve anyway. On 18 seeds of `question-rush` the median p99 was 2.08 s, against 2.27 s for 0.3.0, which is
within their spread. We kept it, because the tested seed misses its 3 s without it. One of those seeds waited 5 s for a reserver that had withdrawn for a late bid. The highest bid of a round is now remembered for two echo timeouts.

A claimant whose gap hid the reserver learns of it from tables.

| Option | Result |
|---|---|
| Nothing | Seed 1254460: a relay lost a paused winner's only announcement, and its certain table let the claimant take an established grant. |
| The relay's entry is not certain | Wrong guess. Other relays then stayed uncertain too, and did not pass on a winner that they had heard. |
| A flag, after `SHORT_GAP` of silence | The pause between a modem's bursts set it, and takeovers took over 7 s. |
| A flag, after `FADE_GAP` | Built. |

## Other findings of the search

| Seed | Failure | Fix |
|---|---|---|
| 1104781 | All holders paused, and a requester waited 0.8 s for a shared probe window | A slot that was free a moment ago is probed at once. |
| 1217864 | A file gave way at the very end of its repeat time, and claimed a slot again 12 s later | It ends. |
| 1235752, 1203956 | The checker dated a paused file's end before the pause, and a receipt without its jitter | It follows the promises' wording. |
| 1418860, 1509121 | The presenter role stayed free for 13 s, because a request that was heard for 0.36 s was owed a second wait. We had listed this as a proven limit. | Only a win that was broadcast can be established. After 8 s without a presenter, a holder waits for no other. |
| 3008901, 3010413 | Our own mistake: `RECOVERY_WAIT` began only when a returned holder switched its camera on | It counts from the first echo in any case. |

## Reservers that could not have won

Seeds 5000000 to 5019999 failed 16 times on commit 95d8497, six of them in `floor_progress`.

| Seeds | What the packets showed | Outcome |
|---|---|---|
| 3012743, 5012112, 5017025, 5017359 | A reserver failed before its slot was available, and the next one waited for it all the same. | A reservation says when its echo cannot win. Inferring that from probes was reasoned only: it misses a requester that never probed. |
| 5005578 | A rival took its own bid to displace a confirmed reserver, which ignores bids. Two winners collided for 5.4 s. | Only a reservation displaces it. `bid-against-confirmed-reserver` failed 7 of 10 seeds, and fails none. |
| 5007850 | A holder whose cut hid the start of a silence could not win the role for 4 s, and outranked one that could. | It does not request yet. |
| 3010931, 5013063 | An end and a start of a seminar were stored in one write, so the checker never saw the end. | It reads both commands. |
| 5015536 | A fade hid the start of a second silent request. | We took it for the limit `silent-request`. See `bug-rare-search-failures.md`. |
| 5010030 | A reserver and all holders died at once, which looks like a fade that hid a win. | See `bug-rare-search-failures.md`. |
| 5018778 | Both relays had 99% loss, and gave a new station an old time of the last packet. | Random loss |

The next 20,000 seeds failed `floor_progress` once. A comparison of both builds on the same seeds was lost with its machines.
They also failed `single_sender` once, in seed 6019186, as does the build without these changes. That is not fixed.
