# The independent check

## Problem

The stations, the bus, the runner and the checker share their authors' assumptions, and most of the
checker's evidence is the stations' own logs. So five times, a model that wrote none of the code checked the
promises on real stations with its own test programs, which are not in the repository, and reviewed the changes to tests.

| Pass | Commit | Audio frames | Pictures | Oldest audio | Slowest join | Oldest screen | Longest floor wait |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | 2b3456c | 2.0 million | 660,000 | 397.2 ms | 1.65 s | Not recorded | Not recorded |
| 2 | 9ff6cbb | 1.8 million | 628,000 | 397.2 ms | 2.22 s | 1.44 s | 7.07 s |
| 3 | f195f3d | 2.8 million | 988,000 | 397.5 ms | 2.31 s | 1.73 s | 5.77 s |
| 3 | b944ce7 | 2.8 million | 984,000 | 397.3 ms | 2.37 s | 1.71 s | 5.83 s |
| 4 | 86f3344 | 2.8 million | 996,000 | 397.1 ms | 2.43 s | **2.16 s** | 5.85 s |
| 5 | 3773211 | 2.8 million | 987,000 | 397.4 ms | 2.36 s | 1.68 s | 5.85 s |

The first three passes had their own test programs and load, so only the last four rows compare.

## Pass 1: 2b3456c

### Promises listed

| Group | Checked from outside | Not checked from outside |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | All eleven, and the limit on suspended media | The metrics; more than eight stations |
| Interfaces | Bit-exact RTP, ports, payload types, one SSRC and sequence per port, datagram size, pacing, SIGTERM, exit statuses | SDP files, `/metrics`, tokens, multicast, key changes |
| Soft state | Pointer, 256 focus areas, a 64 kB description; questions through withdrawal, cuts and a presenter's death | The browser console |
| Known faults of other systems | Encoder restart, SPS and PPS sent once, RTP input counters wrapping, cuts of 2 and 30 s, a 3 s pause | Clock steps, two hours of drift, two interfaces, small buffers, recording |

### Method

- **Real stations.** Python programs drove eight `lectern station` processes through
  the documented interfaces. Their relay had 270 ms of delay, 3 or 5% loss, 200 ms fades, duplicates, truncated
  packets, collisions and cuts. Each input frame (x264 video and screen near the rate limits, and Opus-framed
  audio) carried its sender and index, and the sinks used kernel timestamps. `/api/state` was polled at 10 Hz.
  Four plans of about 85 s killed, paused, restarted, cloned and cut off holders, requesters and receivers.
- **Scenario files.** 88 unusual files: 68 legal, 17 invalid, and 3 that no protocol can pass.
- **Review.** Each sentence of the promises was compared with the checker's code.

### The checker was looser than the promises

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

### Changes made after a failing test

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

### Wrong guesses

The first runs showed audio up to 25 ms late, stale screens and senders over the slot rate. The relay
timed each packet when it read it, so its own stalls on a busy host became queues in a full slot. With
kernel timestamps, those results disappeared except during relay stalls of over 1 s, which the programs now report.

### Result

The plans with crashes and with cuts passed. The other two failed on the first two findings below and on nothing else.
Over 2.0 million audio frames and 660,000 pictures, none was altered or out of order. The oldest audio frame was
397.2 ms old, the slowest join took 1.65 s, and a holder's control traffic peaked at 151 kbit/s.

85 of the 88 scenario files gave the expected exit status in the simulator, as did all 23 that were also played
on real processes. One of the other three rightly fails `coverage`, because loss over 5% excuses every sample.

| Found on that commit | Reproduction |
|---|---|
| **Questions are lost.** A restarted presenter announces an empty queue, and every station discards its copy. Running askers transmit their questions again; those of a restarted asker are gone. | Ask a question and restart the asker. Then restart the presenter and request the role there. 3 runs of 3. |
| A holder names itself after 8 s of silence. The checker excuses this, because the holder cannot tell which link is cut. | Cut the only holder's uplink for 14 s. |
| Audio is late at the start of a grant under heavy jitter, by 11 ms in one run. | Four `motion` senders, simulated. `jitter_ms` of 20, 30 and 50 fails 0, 4 and 9 seeds of 12. |
| A contested cold start takes 10.4 s on a much slower channel. | Four requesters with `delay_ms = 800`. 540 passes. |
| The error for `duration_s = 1e300` prints all its digits. | |

## Pass 2: 9ff6cbb

Another model that wrote none of the code ran ten fault plans, and all eleven promises held. SDP files, `/metrics`, the API's
guards, a key change and multicast passed too.

Five findings outside those promises were fixed, by 374e703 and in 5b46efd. One was fixed only partly: a removed question can
return until a station that saw the removal speaks (see [soft state](../docs/protocol-state.md#questions)).

The changes to tests up to 374e703 were judged as strict, except that a8df720 dropped one assertion of a recording test. Pass 3
found that it need not be restored. It required `RecordingStatus::error` to clear after a successful write, and that field now
describes the latest drop. The station reports a problem only when the count of dropped frames rises, and the test still asserts that count.

## Pass 3: f195f3d and b944ce7

### Method

- **Stations.** Eight `lectern station` processes, driven through RTP, the HTTP API and the modem's UDP ports only. `/api/state` was polled at 20 Hz.
- **Relay.** 270 ms of delay, up to 1 ms of jitter, 3 to 5% loss including 0.5% truncation, 1% duplicates, 200 ms fades on both links, collisions per slot
  with and without capture, and cuts. The relay and the RTP sinks used kernel receive timestamps.
- **Load.** Each holder was fed 128 kbit/s of audio, 1,450 of video and up to 1,920 of screen. The frames had Opus and H.264 framing around
  pseudo-random bytes, which the sinks regenerated and compared. Nothing was decoded: "decodable" meant a whole reference chain.
- **Truth.** Grants and the presenter came from the decrypted control packets in the relay's log, by process. No station's trace was read.
- **Plans.** Ten of 125 s: crashes and clones, pauses, cuts, two of hand-overs, a lone holder, questions, screens, and two random mixes.
  On f195f3d they held 57 kills, 44 pauses, 110 one-way cuts and 203 grants.
- **Can the checks fail?** For each promise, one corruption of a real record was judged again. All were detected.

Not covered: more than eight stations, reordering, clock steps, the metrics, the browser console and recording. Questions were checked by
scripted expectations with timeouts of 4 to 12 s, not by the timer of `state_sync`.

### Result

All eleven promises held on both commits. The relay was at most 13 ms late, and a station's control traffic peaked at 134 kbit/s.

| Recent change | Measured |
|---|---|
| Questions after a restart of the asker and the presenter, in turn or together | All returned, after 0.7 to 1.4 s of an empty queue. |
| Dismissals | They held. One that the new presenter or the asker had missed was listed again for up to 0.9 s, while other stations were speaking. |
| A lone holder's uplink cut for 14 s | It stopped naming itself after 7.1 to 7.2 s. |
| A holder paused for 7 s | It only released its old grant. It had a new one 0.8 to 1.9 s after resuming if a slot was free, and after 5.5 s if alone. |
| A hand-over to a waiting station, 79 times | The predecessor's releases destroyed up to 4 packets of the successor in its first 0.3 s. With the predecessor's downlink cut, they destroyed up to 57 in 3.5 s, about 2.5%. The median station played the successor's audio 0.36 to 0.38 s after its first packet either way. |
| RTP screen frames from before a grant | No superseded picture was sent. See the second finding. |
| A switched-off screen | Its output stopped within 0.3 s, and a station that started later output nothing. See the first finding. |

| Finding on f195f3d | Reproduction | Status |
|---|---|---|
| The picture of a switched-off screen reappeared for 0.4 to 0.6 s at its holder's own RTP output. | Switch the screen off while a keyframe is in flight, and on again later. 4 of 4 runs. | Fixed by f216e12: on b944ce7, 0 cases in a plan that gave 4. |
| A grant can start with the newest keyframe of a live encoder, up to 1 s old. | An RTP screen of one keyframe per second. | Documented by 5b5afad. |

### Changes to tests and the checker, 374e703 to f195f3d

The original versions of the three weakened tests were run on f195f3d, with their 32 seeds.

| Change | Verdict |
|---|---|
| d7d2011: a holder's own view is held to the 8 s limit | Stricter. It came without a checker test. |
| 350358c: a question's slot can be suspended | It excuses more than before, but only what the promises excuse for any holder, on the same evidence. |
| f7fefa7: the monitor reads the role from the status | As strict: a holder without echoes keeps the role and names nobody. |
| f7fefa7: no loss at the predecessor in `new_station_delays_naming_a_presenter_that_returns_from_a_two_way_cut` | **Not as strict.** The original passed before that commit, and now fails seeds 19, 22 and 28: a new station names a superseded presenter. The commit cut the evidence for a one-way cut from 700 to 20 ms, so one lost echo is enough. |
| c6f85d9: `presenter_request_at_80_percent_loss_does_not_block_a_lower_one` deleted | **Not as strict.** The scenario of 493a499 allows 10 s instead of 6. The original passes. |
| c6f85d9: no collisions in `suspended_successor_yields_to_a_predecessor_that_stays_on_air` | **Not as strict:** the case with collisions is untested. The original passes. |
| 88e6078, 8c3915b: new classes in the table of screen activity | As strict: each row still has one exact value. |
| 72fc48f, 2df8765, 5c3257c, 493a499, 75466ab, 5b46efd | They only add tests. |
| be87979: pairs of indistinguishable runs | New. The verdict of `silence-start-b` is not asserted. |

### The cases that no protocol passes

This judges the four proofs of [arbitration](arbitration.md) as they stood on f195f3d.

| Proof | Verdict |
|---|---|
| 1. A silence that starts inside an outage | Sound, for outages over 3.27 s. |
| 2. A change hidden by an outage | Sound. It needs no successor: the holder's release and death inside the cut are enough. |
| 3. A superseded holder that receives nothing | Sound for the presenter. For a slot it does not follow as written, since a successor must take that slot only if the other three are held, and their holders could relay it. |
| 4. Two presenter requests that fall silent | Not a proof about the promises. It assumes that an unannounced winner is protected for 5 s, but `floor_stability` protects only an established grant. The wait of 12.7 s is a failure of `floor_progress` that follows from this design's stronger invariant. |

### Where the guarantees were looser than the promises

| Clause of `docs/guarantees.md` or the checker, on f195f3d | The promise |
|---|---|
| Only *other* stations drop a holder after 8 s, and a holder without echoes "still names itself". The code and the checker were already stricter. | It is gone everywhere. |
| A question has two timers, and none until its asker has a slot. Four questions with one free slot took 6.3 s to reach all stations. | One timer of 3 s, plus 1 s per 4 kB. |
| A question is a floor request whenever the queue lacks it. After a presenter's restart, an asker transmitted again 11 s after its question was queued. | A station is silent from 5 s after its release. |
| A description of a silent holder lapses with any pause or outage over 200 ms. | No such excuse. Proof 1 justifies it over 3.27 s, and `floor_stability` overrides it up to 1 s. |
| A holder's own outage restarts the timer of an unestablished grant, and a silent holder may be denied for 3 s after a change or an outage. Only the journal said so. | "Never `free`, and never another name." |
| "The promises hold under any mix of these faults." | Proofs 1 to 3 show mixes under which they cannot. |

### Wrong guesses

- Four plans at once saturated eight cores, and the relay ran up to 600 ms late. Four random mixes then showed audio of up to 711 ms, screens of up to 2.5 s and a
  join of 3.9 s, each within 3 s of a stall of 80 ms or more. With the relay at real-time priority, the same four plans passed. Kernel timestamps
  keep a stall from becoming a queue, but a late delivery is still jitter, and a new station that hears only late packets plays late audio.
- On two shared cores, senders left up to 20% of their slots idle, and moving RTP screens reached 2.12 s. The margin of 0.3 s depends on that capacity for repair.
- The new checks raised false alarms of their own: polls that straddled a change, slow HTTP responses, an asker that had missed a dismissal, a gap in audio sequence numbers, and less than the
  documented 250 ms between a holder's first description and its naming. Each check was corrected, and the corruptions were still detected.

## Review of later changes to tests: 6d39f59 to c6695bb

A fourth model, which wrote none of these changes, compared each with what it replaced. It then undid the fix that each
test guards, to see the test fail. It ran no fault plan of its own and no 1,000-station run.

| Change | Verdict | Evidence |
|---|---|---|
| 6d39f59, 9bb21d5: three restored arbitration tests | As strict as the originals | Their text, 32 seeds and 5% loss equal those before f7fefa7, except that one also runs without collisions. With `MISSED_ECHO_DURATION` back at 20 ms, the naming test fails. |
| 2a7efab: silent holders and questions | Stricter | It removes one excuse. The outages that end the duty to name a holder are a subset of the earlier ones, and a description that arrived in a pause never counted. The timer over both hops is an additional check. The three tests of these rules fail on the earlier rules. |
| f216e12: a unit test became `assert_withdrawn_slide_does_not_return` | **Not as strict**; restored | Without the driver's `discard_pictures`, it fails at the sender and at a receiver. But it did not assert that the picture was shown first, nor that a new subscriber gets no withdrawn picture. Both are asserted again. |
| 207dec0: `find_submission_outages` | Equivalent | Both callers form the same unions as before. The port test keeps its assertions. |
| c6695bb: separate cores for receivers | As strict | It touches no scenario, seed, checker limit or timeout. A run of 130 stations on 4 cores had the intended cores and policies, and passed. |

c6695bb has side effects, found by reading. None loosens `faults-1000`.

- The bus counts its cores after it is confined to the reserved ones. For `faults-1000` on 32 cores, it has 5 sending threads instead of 7.
  The tick stays at 3 ms, and losses do not depend on the threads. With 10 to 18 stations per core, the tick rises to 3 ms from as little as 1.7 ms.
- Setting the cores needs no permission, but the priorities do. An unprivileged run confines the bus to the encoders' cores without letting it preempt them.
- The bus now has the same real-time priority as an observed station's protocol thread, which can no longer preempt it.

## Pass 4: 86f3344

A fifth model repeated the ten plans of pass 3 with a new seed: 59 kills, 47 pauses, 115 one-way cuts and 192 grants. The relay was at most
12 ms late, and all 12 corruptions of a record were detected. Each plan ran once.

It added three plans of 125 s, in which three holders ask a 500-byte question every 0.75 s through the HTTP API. The oldest questions are dismissed
or withdrawn, and listeners are restarted, cut and paused. These questions are held to the timer of `state_sync`.
In the two plans with a large description, only the questions were judged.

**`screen_freshness` failed in four of the ten plans.** The other ten promises held there. In the new plans, four questions missed their limit.

### A moving RTP screen is stale after one fade

The screen has 10 frames per second of 20 kB and a 60 kB keyframe each second, beside 1,450 kbit/s of video. That is within the limits of
[RTP input](../docs/rtp.md). In each case the receiver had one 200 ms fade in the previous 4 s.

| Plan | Random loss | Age | Sequence |
|---|--:|--:|---|
| Crashes | 5% | 2.00 s | Random loss breaks the chain at a delta frame. The fade then takes the next keyframe, so the picture waits for the one after it. |
| Hand-overs | 5% | 2.10 s | The same |
| Screens | 4% | 2.11 s | The same |
| Pauses | 5% | 2.16 s | The fade takes a delta frame and a keyframe. The next keyframe needs 1.06 s to decode. |

The two runs of pass 3 peaked at 1.71 and 1.73 s. The only change to the sender since then is b004fda, which cut the protection beside rare
keyframes from 4 and 2 deviations to 2 and 0. It was tuned on the delay's 99th percentile, and the generated moving screens have more frequent keyframes.

### A question is late while others are removed

| Description | Open questions | Asked | Removed | Slowest arrival | Worst share of the limit |
|--:|--:|--:|--:|--:|--:|
| 2 kB, with a hand-over | About 7 | 111 | 102 | 4.3 s | 84% |
| 32 kB | About 19 | 67 | 49 | 16.5 s | **112%** |
| 64 kB | About 19 | 34 | 16 | 23.1 s | **100.2%** |

Beside 32 kB, three questions were 0.3 to 1.7 s late, each at one to four stations. Four of these stations had run throughout, with no outage but
short fades. The known failure covers only a new station, which was the case beside 64 kB.
The queue changed at a receiver only every 6 to 9 s, so a question that just missed one transfer waited for two. That suggests a compaction on most
changes, but the record has no state bodies to prove it. No scenario action removes a question, so the project's checker never sees this load.

Each late question had two or more 200 ms fades on its path. The project's checker would excuse that: it restarts the timer for two fades anywhere
within the whole limit, here 15 s, which the guarantees do not state. If only fades within 3 s of each other restart it, as for `agreement`, one
violation of 0.5 s clearly remains.

No station showed a question that nobody asked, or an order that no presenter had, and all ended with the same queue. A new presenter listed two
questions that its copy lacked behind a newer one.

The first version of these checks had three faults of its own. It expected 17 questions that were rightly refused, because the asker still had ten open.
It left labels and the asker's other submissions out of the limit. And it demanded one order across a hand-over. The corrected checks judged the same records.

### Changes to tests and the checker

| Change | Verdict |
|---|---|
| da6ea4c: the checker | Stricter. The time in which a station must name a silent holder now only grows. |
| da6ea4c: 298 of the 300 fixed seeds pass | At least as strict. The seeds are unchanged, and the old checker excused everything that the test now expects. Its assertion does not check limit 1's condition that nobody relays the grant, so the bus's logs were read. In seeds 227 and 231 the station receives nothing from the start of its outage to the end of the violation, which begins 9.2 and 8.2 s after its last packet was sent. Both are forced. |
| cd4d9ea | Stricter: it only adds assertions. |
| 690c47c, cd342bb | They only add tests. But 690c47c also deleted the known failure of late questions, which remains at a higher load. |
| 42bf79c | As strict. Two fixtures gain the new field, one with each value. |

Seeds 1 to 1,000 of `lectern explore` gave only those two failures. Not run: more than eight stations, reordering, clock steps and the project's own tests.

## Pass 5: 3773211

The ten plans of pass 4 ran once more, unchanged and with the same seed: 61 kills, 50 pauses, 102 one-way cuts and 194 grants.
A sixth model judged the results and read the three commits since that pass. It ran nothing itself.

**All eleven promises held in the ten plans.** The relay was at most 12 ms late, and all 12 corruptions of a record were detected.

| Plan | Oldest screen on 86f3344 | On 3773211 |
|---|--:|--:|
| Crashes | **2.00 s** | 1.65 s |
| Hand-overs | **2.10 s** | 1.68 s |
| Screens | **2.11 s** | 1.53 s |
| Pauses | **2.16 s** | 1.57 s |
| The other six | 1.86 s | 1.62 s |

This is no exact replay. The seed fixes the fades, but random loss depends on the order of packets, and a random mix depends on who holds a slot.
One mix therefore had other faults. The other nine plans had the same fault counts.

**Late questions remain a failure of `state_sync`.** Nothing fixed them, and the three plans that showed them were not repeated.

| Change | Verdict |
|---|---|
| 4395375: protection beside rare keyframes | Right. It restores exactly the rule before b004fda. That commit's other changes to fill and video slack stay, and the oldest screen is back at the level of pass 3. No test guards the fix. |
| 3773211: a question's timer | At least as strict in every case, since the limit is never under 3 s. A long outage excuses the same span as before. So do two short ones less than 3 s apart, and two that are further apart now excuse nothing. It came without a checker test, and results from before it were judged by the looser rule. |
| 74d8844: stale changes in `evaluate` | It only adds a count. The count omits a change with two fades in the 2 s before it and none after, which the promise covers. It found 1 stale change in 593,878 before the fix, so its counts over 1.6 and 1.8 s are the better evidence. |

### After that pass

The 10,000 simulated and 30 real random scenarios were repeated on 3773211, with unchanged results. Tests now guard the protection and the
question timer; the first fails with the old protection. The checker's limit test of the removed excuse was replaced, and a model that had not
written it judged it stricter. The only later change to a station vectorizes the erasure decoder's test for a solved equation. The independent
suites were not repeated after it.

## Pass 6: c8412fb

Another model ran what the earlier passes had left out: 16 stations, reordering, late duplicates, the wrap of the 90 kHz clock, and wall-clock steps, which a preloaded
library applied to the clock and the socket timestamps. Only steps during a pause broke a promise. The [new-user check](new-user-check.md) has its other findings.

| Fault | Violation |
|---|---|
| A step of 0.13 or 0.4 s while a speaker with an RTP input is paused | `audio_playout`: 510 to 785 ms |
| Steps of −10 and 1 s while a listener is paused | `late_join` at 3.2 s, and a screen 6.6 s old |

### Review of the fixes: c8412fb to 4e8f320

A further model compared every changed test and checker rule with what it replaced, and undid fixes to see their tests fail.

| Change | Verdict |
|---|---|
| `holder_without_echoes_stops_naming_itself_within_8_s_and_keeps_its_grant` | As strict. The old bound of 7.5 s demanded a violation in `hidden-last-packets`. The new test fails with naming timeouts of 7.4, 7.5 and 7.9 s. |
| `recording_resumes_with_the_whole_chain_after_a_write_error` | As strict. A regular file now causes the error, since a deleted directory is created again. |
| `wait_for_problem`, and the log assertion of the key change | The same text is required. It may come later, because a thread now writes the log. |
| `silent_receivers` after a presenter's dismissal | **Looser:** an asker that ignored dismissals passed. It got a deadline, and was removed after pass 7. |
| The timers of questions, withdrawals and releases; `assert_only_limit_1_fails`; the overflow and configuration tests | Stricter |
| Moved or extracted test helpers | As strict. No existing scenario file changed. |

It found one regression: with the larger state rate, a holder that repeated four releases took 190 kbit/s. It also built three runs that the checker
marked as a proven limit, although another protocol passes them. [Arbitration](arbitration.md#fourth-search-which-failures-are-forced) has the fixes.

## Pass 7: a20d7b2

A model that wrote none of the code ran 18 plans once each: the 14 default ones, the three question streams and one of wall-clock steps.
They had 103 kills, 108 pauses, 128 one-way cuts, 802 clock steps and 241 grants, with up to 16 stations. The parser now reads age reports
and counts them as control traffic.

**All eleven promises held.** The relay was at most 31 ms late, and all 12 corruptions of a record were detected.

| Highest value | Measured | Limit |
|---|--:|--:|
| Age of audio | 397.3 ms | 400 ms |
| Age of a screen | 1.83 s | 2 s |
| Join | 2.84 s | 3 s |
| Join in the three plans with clock steps (over 3 s on c8412fb) | 2.15 s | 3 s |
| Naming of a silent holder | 7.80 s | 8 s |
| Wait for a free role | 5.84 s | 10 s |
| Transmission after a release | 4.62 s | 5 s |
| Control traffic in 1 s, of one station | 158 kbit/s | 178 kbit/s |
| The same, of the channel | 526 kbit/s | 1,000 kbit/s |
| Share of its time limit, for 319 questions and 271 removals in the streams | 53% | 100% |

Late audio and late recovery after clock steps, and late questions, did not recur. The [new-user check](new-user-check.md#seventh-pass-a20d7b2)
covers the other findings of pass 6.

### False alarms

An earlier run of the 64 kB stream reported a stale description. A station started 15.2 s before the description was replaced, and showed none
until the new one arrived, 14.5 s after the change and 29.7 s after its start. The limit was 22.6 s, or 19.4 s for the description alone.
**The check was wrong.** `state_sync` has the timing of `agreement`, which counts from the last change, and the first description was replaced
before it was due. By the same text, a description that keeps changing is never due.

The check now restarts that timer, only for a station that has shown no description of the grant. On the same record it still fails if the change
is deleted, or if a station never shows a description. No sample of this pass needed the restart.

The record's "return of a removed question" reached 3.8 s in the streams. All 38 cases were first arrivals after the removal, and no question returned there.

### Changes to tests and the checker: 4e8f320 to a20d7b2

| Change | Verdict |
|---|---|
| Releases within a holder's share | Fixed. The new scenario fails 10 of 10 seeds before the fix and none after. The two earlier reproductions pass 40 of 40 runs. |
| A deadline for an asker that has not learnt of a dismissal | Fixed, and stricter. The saved run of an asker that ignores a dismissal passed, and now fails. |
| Limit 2 outside judged time, or after earlier silences | Fixed: both saved runs lose the mark and remain violations. No test guards either condition. |
| "Matches" instead of "proves" | Fixed. But the guarantees omit these two conditions, and no known failure describes the run that loses its mark to an earlier silence. |
| A test of a win during an uplink fade | New. It fails without its rule. |
| d246eb1: a possible winner known only from a table | It has no test. All 61 tests of `lectern-session` pass without it. |
| `returned-predecessor` deleted with its rule | **Not as strict.** The test was right, and nothing replaces it. Its scenario passed before and now breaks `agreement` in 50 of 50 seeds, for 1.1 s in the four that were read. The guarantees list that failure. |

The unlisted run: a holder's uplink is cut from 10 to 12.5 s. It releases at 12.6 s, as a 0.6 s downlink cut begins at both other stations,
and dies at 12.8 s. They name it until 17.1 s, 0.9 s too long.

Not run: 1,000 stations, random simulated scenarios, the project's whole test suite, five optional plans and mixed releases under these plans.

### After that pass

A station's behaviour did not change: one function was simplified, and its trace lists dismissed own questions again. The checker's excuse for an asker
that has not learnt of a dismissal was removed. `returned-predecessor` is a test again, which asserts the known failure and its bound. The guarantees list the unmatched violation,
and the three rules that lacked a test have one. Nobody independent has reviewed those four tests.

## Review of the rebuilt arbitration: dc94433

A model that wrote none of the rebuild read `docs/protocol-arbitration.md` before any source, explained each rule to itself, and then compared
the page with `lectern-session`. Every timer, inequality and table rule matched the code.

| Finding | Rules | Change to the page |
|---|---|---|
| The page differed from the code | Payload types 120 to 127 are no holder packets and end no gap. A probe's echo starts a reservation in a newly chosen slot, under a new nonce. Only the last four releases repeat. A win earns a short lease. Only announcements show that a holder was not paused. | Stated |
| The wording had two readings | "A run without claims" means a run of holder packets, not one without a rival's claims. "Rival" was used before its definition. | Reworded |
| The rule was right, but its reason needed the code or the journal | Which gaps move a silence start; the cancellation of a hidden win; the bid's copy; claims before a slot is available; why a confirmed attempt ignores bids and is released; why blind echoes don't count; the wait after a rival's announcement; the stalled and the too short presenter request | Each has its reason now |

| Changed test | Verdict |
|---|---|
| `case_04` and `TwoSenders` assert leases, not sending | As strict as the promises allow: they require 5 s of video after the last echo, so a cut-off winner must send. `single_sender` rests on the new `TwoFollowed`. |
| `TwoFollowed` | **Looser than the checker**, which merges a sender's output over 250 ms: one packet of a rival between two of a holder passed. It now fails. |
| The overlap of full-rate senders, relaxed from 20 ms to 310 ms and for a cut downlink | The bound is forced: a winner hears a rival one channel delay later. **But the exception for a cut downlink had no end**, the delay was a constant, and the random mixes never read the property. Now no station may send all media 5.2 s after its last echo, the bound follows the channel, and the mixes assert it. |
| `new_station_does_not_name_a_released_grant_from_an_uncertain_table`, removed | `agreement` no longer demands it, but its rule remains and had no other unit test. **Restored** unchanged. |
| `new_station_delays_naming_a_presenter_that_returns_from_a_two_way_cut`, removed | Right. That presenter won the role, kept it and is heard, so `agreement` allows naming it. `superseded-presenter-cut` still runs 50 seeds. |
| `new_station_does_not_name_a_relayed_grant_that_may_have_been_taken_over`, replaced | As strict as `agreement`: the grant must be dropped 8 s into its silence, and `silence_ms` gets none of the allowed 100 ms. |
| A holder without echoes names itself for 6.7 s, not 7.45 s | Stricter than the 5 s of `floor_stability`. The upper bound of 7.8 s is unchanged. |
| Known failures and the indistinguishable pairs | Stricter: four runs that had to fail must now pass, on 20 or 50 seeds. The fifth is a bounded test in `recovery.rs`. |
| Six pinned seeds of `lossy-requesters` became seeds 1 to 200 | Weaker by itself: at 36 failures in 6,000, 200 seeds find the fault with a probability of 70%. The unit test `claims_show_heavy_loss_only_within_one_attempt` guards the rule. |

The stricter tests pass without a change to the protocol.

## The console, driven as a lecturer and a student

A model that wrote none of the console used it on four real stations across `lectern bus`, with a PDF deck, three
speakers, a queue, a call, a countdown, a poll and a students' page. Headed Chromium under Xvfb got real key and mouse
events from xdotool. Headless Chromium got touch events, and its screenshots at 390x844, 1024x768 and 1366x768 were
read. Double clicks on Next, a thumbnail, Slides and Show slides, the page number, Home and End did what they should.

| Steps | Got | Found by | Fix |
|---|---|---|---|
| Tab to the floor button, type a sentence, press Enter | Off air, beside "Typing was ignored" | Headed | The Enter that ends ignored text is ignored too |
| In a narrow window, type a slide number and Enter | The hidden field took no focus, so Enter muted the microphone | Headed | The same rule, and digits go only to a visible field |
| Press Enter on Ask to mute, then Tab | The focus was on Make presenter, not on Cancel request | Headed | The requests are a focus region |
| Turn the page and start a drag at once | The area vanished without a word, because the echo changed the scene | Headed | A drag belongs to the page that the presenter sees. One that ends before the echo says so. |
| Drag the logo a little | It was uploaded as a deck, and refused only for being SVG | Headed | The page's images cannot be dragged |
| Page back at a width of 390 | Only a yellow outline, without "Not live" | Screenshot | The text lies over the picture |
| Chair by touch | Call and Done, and release and Make presenter, were adjacent and one line of small text high | Screenshot | Larger for a coarse pointer; no test |
| Tap the stage as a call appears | On air: the guard knew only a mouse's earlier position | Reading, then a test | A prompt takes no tap in its first 500 ms |
| Send a class's votes, then press an option under Poll | One vote replaced them all | Reading | The options are hidden, and the count is shown |
| A poll appears on the students' page during a click | A vote: the page never recorded its layout for the guard | Reading | It records it |
| Press Enter twice on a slow Wi-Fi | Two questions | Reading | One request at a time |
| Arrow keys on the students' page | Declared on the buttons, but not handled | Reading | The console's dispatcher |

### Why "several areas" failed on a busy host

It passed in four runs at a load of about 200 on 32 cores, so its causes were found by reading. The first two are faults of
the console, and a test that holds back one request and the state now shows them.

- The console forgot the areas that it had sent 500 ms after the response, whether or not the state listed them. The
  next drag then replaced them. It now keeps them until they are listed.
- Each request replaces all areas, and two on different connections could overtake each other. They are now sent in turn.
- The test took 900 ms as enough for a new deck to replace the previous test's on the canvas. It now reads the new deck's barcode.
  That alone failed once in two runs, probably with the canvas ahead of the state, so it also waits until the page has both.

Three test steps also assumed a fast host: the 150 ms of a double click, the 80 ms between letters, and a click within
500 ms of a movement each included round trips to the browser. The presses now carry their own timestamps, typing does not
wait for the page, and the page's clock stops at the movement.

## RTP and Matroska against their specifications

A model that wrote none of it read `lectern-rtp`, the station's RTP input and output, and `lectern-record`. It had the text of the Matroska
specification and its codec mappings. Of RFC 3550, 6184 and 7587 it had only quotations and its own knowledge.

| Finding | Evidence | Result |
|---|---|---|
| A partial frame goes out if a stream starts with frames of one slice, and marks every slice or none. | Reading; a test with three marker policies | Fixed: such frames wait 3 or 40 ms. A second slice that comes later still defeats it, once per encoder. |
| A stream's only frame is sent without its last slice. | The loss property test at 20,000 cases | Fixed by decoding it, tested with x264. Not for interlaced, 4:4:4 or predicted frames, which the decoder cannot judge alone. |
| Audio lost between an encoder and its station looks like DTX. | Three packets withheld from real stations: the output's sequence stepped by 1 | Fixed: it steps by 4. |
| A splice steps the Opus timestamp by any number of ticks. RFC 7587, section 3.1.3, requires multiples of 120. | A test expected 47,990 | Fixed. |
| Two keyframes across a speaker change can share an `idr_pic_id`. | ffmpeg, GStreamer's RTP depayloader and OpenH264 each showed all of four such pictures | Left: renumbering would end bit-exact output. |
| ffmpeg delivered 1,397 of 1,401 audio packets. | 1,401 of 1,401 here. ffmpeg starts with a burst of four, and probation takes five. A pause of 200 ms after four packets loses exactly those. | Left: by then they would miss the playout delay. The original run was not recorded, so this cause is likely, not proven. |
| GStreamer: "pipeline doesn't want to play". | 0 of 200 starts in an empty network namespace. It prints exactly that if any loopback address has the RTCP port bound. | Left: players bind the wildcard address, so it takes a second test process on the host. |
| Matroska | Every MUST of the ordering, Cues, `A_OPUS` and `V_MPEG4/ISO/AVC` sections holds, but that a SeekHead lists no cluster, as in ffmpeg's files. mkvinfo and mkvmerge gave no warning. | Left: no `CueRelativePosition` or CRC-32, both SHOULD. |
| RTCP | Reports every 250 ms with capture times, no BYE, and a first timestamp that is not random | Left: none changes what a player shows. |

The `rtp_input` fuzz target had never run. With an Opus and an H.264 seed it ran 984,000 inputs in 5 minutes, and found nothing.
Of 15 external reproduction scripts, 14 passed before and after the fixes. The one that counts the console's clicks in 10 s depends on load: with 115 to 165
runnable threads on 32 cores it counted 6, 0 and 16, and with fewer, 0, 0 and 0 before the fixes and 1, 0 and 0 after them, side by side.

### Replaced tests and the checker's readings

| Change | Verdict |
|---|---|
| The observer maps a renumbered repetition to its original | **Looser.** It used the product's own function and decoded the original, so a corrupt repetition passed. It now decodes the repetition, which must give its keyframe's pixels. |
| `withdrawn_slide_*`, `static_keyframe_repeats_only_while_it_is_current` | As strict. Each frame still has exact expected bytes or steps, and ffmpeg checks the renumbering in another test. |
| `new_ssrc_replaces_an_encoder_that_is_still_running`, removed | Right: that behavior was a fault. Tests of a restart and of a takeover replace it. |
| The assertions of RTCP, "not RTP", static payload types and MPEG-4 Visual, removed | **Restored**, with MPEG-TS. |
| Lateness under drift in the console: 2 samples became 1.5 ms | **Looser**, and the code was over 1 ms late. The bound is back: the slew rounds down, and old frames' offsets decay. The test of a stall of 800 ms also failed, with 7 gaps for 4, because a burst left the history frame by frame. Fixed. |
| "Resumes" means on air with echoes for over 500 ms | Stricter: a shorter burst exempts no successor. |
| A returned grant is protected only once established again | As strict: the promise ends its protection at 5 s of silence. |
| Continuity starts 2 s after a source starts | **Looser.** It now starts at the source's first capture. |
| Continuity starts 2 s after a station starts | Looser than the text, and kept: `late_join` gives a new station 3 s for its first frame. |
| Unsent video is exempt in a half-full slot under 5 Mbit/s | **Looser:** 2,450 kbit/s could be idle. Now at most 750, the rate of the promised half of a video. |
| `silent_receivers` counts from when an asker learns of a dismissal | As strict: these are the promise's words, and `state_sync` bounds the time. |
| Floor and state records within 20 ms are one change | Needed only by real stations, which read the clock for each record. Simulated runs now have no tolerance, and the clause has its first test. |

Under the tighter checker, 120 random scenarios, 1,216 seeds of `scenarios/arbitration`, and two real runs with generated and RTP inputs passed.
`links/burst-delivery` fails `media_continuity` on seed 2 under both checkers: two late stations output 91 and 94% of the audio from 2 to 5 s after their start.

## Changes to tests and the checker after 0f0f3e3

A model that wrote none of them compared each change with the text of the promises.

| Change | Verdict |
|---|---|
| 59f9bae: clause 4 of `agreement` adds up silences | Looser than the old checker, and within the promise: "Separate silences don't add up, except for a station that the bus's log shows received nothing sent between them", and a winner that was silent for 5 s is no holder. |
| 59f9bae: a new process is not credited with packets from before its start | Within the same sentence, and stricter than it: the silences add up only if some station lost those packets too. |
| 59f9bae: an expiry lasts until the first packet that the process receives | Within the promise. The grant "ends ... by 5 s of its holder's silence", and that silence did occur. |
| 4d1ff05: a question's timer runs on when a speaker takes its slot | Stricter |
| 094d0be: a grant of no length lasts 1 µs | Equal. A real station reads its clock between the win and the release, so only the simulator had such grants. |
| 8896bb6: two scenarios renamed and two added | Reverted whole by 094d0be. The two that it removed again still pass 20 of 20 seeds. |
| A grant that serves only files releases itself, and a pending file excuses transmission | The promises' own words. A run without `send_file` is judged as before. |
| `jitter_never_slows_the_sender` | Stricter: each run must exceed 4,970 kbit/s, where the mean had to exceed 4,750. The tests' link now carries a claim first, as every real one does. |
| Browser tests: smaller cameras on hosts under 8 cores, and a higher priority for stations | **A lighter workload** on such hosts, with the same limits. Larger hosts keep the old sizes. |
| Two assertions that the microphone's button is off became waits of 30 s | **Looser** |
| The export job's idle priority | Moved with the code: a station test reads the policy of ffmpeg itself. |
| 6a56829: `hidden-return` is listed as a forced limit | **Not proven by its pair.** The runs were equal until 15 s, and `floor_progress` allowed the rival until about 23 s. |

## Files and past seminars: 6e271ff

Four Python programs and one browser script drove up to nine stations on a `lectern bus` in `rain`, with a speaker on air, through the command line,
the API, the console and the classroom. A thread listed every files directory each 20 ms, and compared the hash of each new entry with those of the sent files.
Full disks were small tmpfs mounts. No power was cut: the order of `fsync` calls was only read.

| Promise | Trial | Result |
|---|---|---|
| Whole and verified, or absent | Three senders at once, two with one name. A receiver was killed five times, once at its last symbols. Others were paused for 8 s, cut for 12 s and 14 s late. | Held. No entry was partial, executable or stored twice. The late station missed a file whose repeat time was 10 s, as documented. |
| A restart keeps what arrived | The same kills, and a restart of a sender | Held |
| Names | 15 that must be refused, and 14 awkward ones: 200 bytes, both forms of `é`, `%2e%2e%2f`, markup, spaces at both ends. Files of 0 and 1 bytes. | Held, in downloads from the console and the classroom too. The user's own files were not overwritten or served. |
| Nothing is stored without the option | A station without it | Held |
| Cancel, an aborted upload, a 17th file, 5 GiB | | Held. The slot was free 0.3 s after a cancel. |
| Quota and full disk | Before a file, and during one | A clear problem each time. The file was completed once there was space. |
| Giving way | Two speakers and two files; then two more speakers at once, a reservation and questions | The fourth speaker was on air after 2.4 s. A question took 1.0 s, against 1.1 s without files. |
| The seminar is not disturbed | The same seed with and without three files, over 79 s | Two listeners lost 1.62 and 1.06% of the audio, against 1.64 and 1.04%. |
| A speaker's own file costs nothing | Simulated pairs on seeds 771 to 773, with and without a camera | Audio loss rose by at most 0.01 points, video loss by at most 0.08, and the 99th percentile of screen delay by at most 5 ms. |
| Past seminars | A cut, a kill and a pause of the recorder; a kill and a cancel during the export | All three outages were marked. Neither left a process or a temporary file. |
| Durability | Reading | Content, rename, directory, marker and its directory are synchronized in that order, and the symbols are removed last. |


## Release 0.3.0 under faults: ae79b8e

A model that wrote none of it ran up to eight stations on a `lectern bus` in `lossy` or `rain`, and killed, paused, cut and restarted them.
Its own programs recorded the API, WebSockets, RTP output, files directories and recordings, and judged that record without `lectern-check`.
Each check failed on a mutated record. Counts are for seeds 1 and 2 together.

| Promise | Trial | Result |
|---|---|---|
| `single_sender`, `frame_integrity`, `audio_playout` | Five RTP senders with unique frames competed for four slots, through nine faults of holders a run, and faults of listeners | Held for 396,132 output frames, of which 285,228 were audio |
| `agreement` (clause 1 and the 8 s bound), `floor_stability` at the holder, `media_continuity`, `late_join`, `silent_receivers` | The same runs | Held. After each fault, all slots and the presenter role were taken again. |
| A holder without a downlink stays on air | A fade of 16 s among four holders, and in one run 30 s of the only holder | It kept its grant and at least 95% of its audio in each 3 s. |
| Decks | Pages with barcodes in random order, through a fade and a restart of the presenter | No page was streamed or served before it was shown. All 26 turns took 0.27 to 0.28 s at a listener without faults. The restart kept the page. |
| Questions, calls and `poll_tally` | Station `i` answered with `2^i` votes, through restarts, a hand-over and a restart of the presenter | Each counted once in every sampled state. |
| Countdowns | Shown, not shown, declined, and paused for 3.5 s near the end | Stations complied only after 15.1 s of unbroken showing. |
| The classroom token | 36 forbidden requests, and 12 with a missing or wrong token | All were refused. The state had no tally, deck name or waiting question. |
| Files are whole or absent | Cuts and pauses of senders, and kills of a receiver | Held for all 104 stored files |
| The first pass reaches every listener | Up to 4 MiB with a repeat time of 2 s, and cuts of the uplink | Held for cuts of 1.5 to 7 s. **With a cut of 0.9 s every 2 s, both transfers finished and no station had the file.** With 0.6 s, a listener without faults missed one of two. Only 1 s without echoes is taken off a file's progress. The default repeat time delivered all files in one run. |
| Refused uploads, cancellations and generated names | Bodies of 50 MiB, 300 cancellations on one connection, and titles with bidirectional marks | Held |
| MPEG-TS input | Two stalls and two restarts a run, one with other codecs | Each was marked, sound and screen were back within 3 s, and the grant stayed. |
| Recording and export | The deck's runs, with one recorder killed | Files and video had the shown pages in order. |
| Release 0.2.0 | The key, configuration and recordings in `tests/fixtures` | The station joined, and the export decoded without error. |
| A film, pointer and focus under heavy loss | 60 s with fades and 9.75% loss, in one run | The oldest picture was 1.59 s old. Pointer and focus were current after 3 s. |

Not checked: `control_budget`, corrupt packets, power cuts and the browser's pages.

| Change since 6e271ff, by reading | Verdict |
|---|---|
| 3808344: a file stays pending 1.5 s longer for each outage over 0.5 s | **Looser** for `silent_receivers` than the fix needs. It counts the station's outages in the whole run, even before the file was sent or after it ended. |
| c9a56e9: only a presenter lowers a called hand | As strict. It infers fewer dismissals, and the promises know none by a former presenter. |
| 46203c6: `hidden-return` | Stricter: the runs must be equal for 24 s, past the deadline of `floor_progress`. |
| ae79b8e: `every-action` sends a file | Stricter: the same faults and seed, with more work. |
| `archive.test.js` | Stricter: it follows the unmodified link, and checks for page errors after a restart too. |
| Browser tests: stations get their own session, and on small hosts the presenter's page plays no sound | The same limits under **a lighter load**. |
| All others | They only add cases. |

The checker's excuse is removed, and a sender [makes up for at most 4 s](file-transfer.md#short-cuts-of-the-uplink) of gaps in its echoes. The code after ae79b8e has had no independent check.
