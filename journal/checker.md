# The checker and its evidence

## Problem

One checker has to judge 10,000 short simulated runs and a two-hour run of 150 stations, which outputs
about 600 million frames. The promises are about every instant, and their limits (200 ms, 400 ms, 5 s)
sit right next to normal behaviour, so an approximate judge would be wrong in both directions.

## Judging

| Option | Result |
|---|---|
| Sample each station's state every 100 ms | Not built. The first 100 random scenarios had a screen that was stale for 3 ms, which a sampler would have missed 97 times in 100. |
| Replay all logs in one merged time order | Not built. It is serial, and "established" depends on all stations while media depends on one. |
| Sets of time spans: scope, minus excuses, intersected with the wrong state | Chosen. It is exact to the microsecond, and each promise is a few lines. |

The runner's, the bus's and the senders' logs are indexed once. Each process is then judged alone, in
parallel, and only its floor views are kept for the checks across stations. Results merge in process
order, so the report does not depend on the thread count.

Keeping every packet's loss list would take gigabytes. The promises need them for two things only: who
received nothing between two silences (an intersection, which is empty after a few packets), and who was
told of a silent holder (the packets during a silence, and the last 16 before it).

## Log format

| Option | Bytes per output frame | Result |
|---|---|---|
| JSON Lines | about 150 | 90 GB for two hours. Kept as a view, `lectern check --dump`. |
| One running hash per block | about 3 (estimate) | Not built: a mismatch would not name the frame. |
| postcard, deltas, 16-bit audio and 32-bit picture hashes | 6.9 with a 60 Hz pointer | Chosen. |

## Measurements

Other jobs loaded the host, so wall times are pessimistic.

| Evidence | Size | Check |
|---|---|---|
| 12 stations, 60 s, four film senders | | 95 to 144 ms of CPU on one thread |
| standard-slides, 150 stations, 180 s | 125 MB | 0.8 s, 1.9 s of CPU, 80 MiB |
| 150 stations, two hours, four film senders: 584 million frames, 17 million packets | 6.3 GB | 33 s on 8 threads, 140 s of CPU, 1.2 GiB |

The last row is a two-hour simulation of five stations, with the receiver's log and losses copied to 145
more. The copies shared one cached file, so it leaves out reading 4 GB from disk.

## Wrong guesses

- **A write to the log is cheap enough for the protocol thread.** Input frames must reach the log before
  their packets leave, or SIGKILL leaves frames in flight with no evidence. On a busy disk one write
  blocked for 400 ms and made audio late. The daemon now writes into a pipe.
- **The bus's lateness shows an overloaded host.** A starved run skipped 45% of its video while the bus
  was 10 ms late at p99, and `host_overload` stayed at 0. It now covers encoders and station heartbeats.
  In a healthy 150-station run, the heartbeats of 40 sampled stations were at most 15 ms late.
- **A sender's captures can be taken at its word.** A hung screen source would have passed as a static
  slide. Captures are now compared with the pace that the scenario set.
- **A source's last frame is what the station shows.** A slot can go from A to B and back to A under A's
  old grant. `frame_integrity` modelled the shared decoder and found a real bug there (1 scenario in 300),
  but `screen_freshness` would have accepted B's picture as A's.
- **A screen that is off stays in the source list.** Stations drop it, which is what a viewer needs. The
  checker's error failed about a fifth of the random scenarios.
- **Any description of a grant also names the presenter.** A table relayed just before the role was won
  does not (1 false violation in 3,000 scenarios).
- **The size of cold state at an instant sets the deadline at that instant.** Replacing a 64 kB item by a
  small one then moved another item's deadline into the past, and a later large item excused a wait that
  had already expired. The deadline now uses the largest size during the wait.

## Which exceptions were needed

This section is about the wording of 0.2.0. The [next](#the-definition-of-agreement-changed) removed all of these exceptions.

An independent check listed clauses that were looser than the promises. We removed or varied each, and judged the same random scenarios, with
audio only, under every variant. The counts are additional failures.

| Variant | Failures | Decision |
|---|---|---|
| An unestablished holder's outage doesn't restart the timer | 0 of 6,000 | Adopted |
| One timer for a question, from its asker's slot to each station | 0 of 6,000, then 1 of 10,000 | Adopted. The failure is real: a changing queue had restarted the old timer. |
| A known, silent holder may be `unknown` only if an outage hid over 1 s, or 2 s, of its packets | 0 of 5,000 | Adopted with 2 s, just under the 6.8 − 5 + 0.27 s that the grant timeout allows |
| The same with 3 s, the proven limit | 4 of 5,000 | Not adopted. It needs a longer grant timeout, which makes proof 2's case more frequent. |
| The same with no exception | 13 of 5,000 | Proof 1 |
| A holder's outage after its release doesn't restart the timer | 106 of 6,000 | Kept |
| No 3 s for an old view while the holder is silent | 123 of 6,000 | Kept |

We later removed the exception for a hidden start of silence altogether. A case that no protocol passes must be reported with its rate, not excused.
With all media, 19 of seeds 1 to 5,000 then failed, 18 of them in this way. Naming a holder until 7.75 s after its last packet was sent,
in place of 6.8 s after it arrived, saved one of them. With 7.7 s, three arbitration tests failed, one because a fresh station was followed
later after all holders had crashed. We kept 6.8 s. Two of the 300 fixed seeds fail by proof 1, and their test asserts exactly those violations.

Both decisions were later revised, as [arbitration](arbitration.md#fourth-search-which-failures-are-forced) describes. The longer naming works if it changes only
the view, and only after gaps. A holder's outage now restarts the timer only until its release is first broadcast, which cost 5 failures in 10,000 rather than 106 in 6,000.

Once a scenario could remove a question, `silent_receivers` failed correct askers that had not yet learnt of a dismissal. Our first fix trusted the asker's log
without a bound, and an asker that ignored dismissals passed. We then bounded it by the deadline of `state_sync`, and finally removed it:
it was an excuse, however bounded. The failure hit 6 to 8 of 32 seeds at 7 to 10 removals per second, and is listed. A shorter release for a question's slot would make it rarer, and was not tried.

Wrong guess: deleting the clause "a description lapses with any outage over 200 ms" would tighten the check. It changed no verdict in 6,000,
because the checker retains only the last 16 descriptions before a silence, and an outage takes them all. A station's own earlier naming
now proves that it knew the holder.

## The definition of agreement changed

**The fall in `agreement` failures after 0.2.0 is not a gain of the protocol. The definition changed.** The old one made every station name
a silent holder for 5 s and drop it by 8 s, whatever the station had missed. [Pairs of runs](arbitration.md#cases-that-no-protocol-passes) showed that no protocol
meets that, and 73 of 20,000 random scenarios failed, nearly all on it. The new one has four clauses and `silence_ms`.
It is weaker in one case, a silent holder that no steady sender relays, and stricter about a false view: no timer now excuses naming a grant that never won.

| Removed with the old wording | Why it is no longer needed |
|---|---|
| Eight exceptions | Each is now part of a promise, or its case is gone. |
| Matching violations to two proven limits, and the causality analysis behind it (257 lines) | Both limits are the case that the new wording leaves open. |
| The last 16 descriptions before each silence | Clause 3 reads the relay's own view. Only releases need loss lists. |
| Suspension as an outage of all media | It hid a broken promise: a downlink fade of the lecturer silenced every campus for 40 s, and the run passed. |

The arbitration of 0.2.0, with only `silence_ms` added, failed 85 of seeds 1 to 400 under the new checker. 21 broke `agreement`, and the first
violation of each was an understated `silence_ms`: a 100 ms poll reported a step late, a holder showed 0 for itself during an uplink cut, or a relayed age was too young.
37 broke `media_continuity`, and 17 a holder's share of control in a slot of 3,750 kbit/s.

Choices where the wording leaves room:

- **Resuming media.** The first version counted any media sent while echoes arrived. A superseded holder whose downlink returns sends a few packets before it gives up,
  which would have made it the holder for a moment and given its successor 3 s of exemption. It must now report that it is on air, and last 500 ms.
- **A grant that returns after 5 s of silence.** The first version protected it from its return. In 2 of 500 scenarios a rival won within the channel delay of that return,
  as it may, and the returned holder was blamed for giving up. It is now protected only if it is established again before a rival wins.
- **Which frames a window of `media_continuity` holds.** By capture time, a fade just after the window would take its last 400 ms, or 13%. It holds the frames that are due in it.
- **The start of a source or a station** counts like the end of an outage, so continuity applies after 2 s, although `late_join` allows 3 s for the first frame.
  The [independent check](independent-check.md#replaced-tests-and-the-checkers-readings) later tightened this for a source, and the next reading too.
- **"The rate that its slot allows."** A sender that drops all video while a film fills a standard slot would pass a plain test of occupancy. Unsent video is therefore
  exempt only in a smaller slot.
- **An asker's silence** again counts from when it shows a dismissal, bounded by `state_sync`, since the promise now says "of learning".

## A pass must mean that the seminar worked

A build that stopped all media after 0.5 s passed with 100% loss: every frame that it did output was right, and `late_join` had seen a first frame.
`media_continuity` closes that. A run with nobody on air printed "every promise held", and so did an interrupted one, because the runner logged its end record
after Ctrl-C too. Faults were read from the bus log, where a scripted fade looks like weather and overlapping cuts merge, so the runner now logs each.

Pooling from the saved percentiles would have been approximate, and pooling from evidence needs gigabytes kept. Reports hold their histograms, and one function
computes the metrics of a slot, a run and a pool.

## The timer of a short grant

The checker ended a question's timer when a speaker took the slot of its turn, and ignored a turn within 3 s of an outage. A review found both looser than
the promise, whose timer starts "when its asker wins a slot" and never stops: a presenter could have dropped a submission that it had received.
A received turn now counts whatever follows, and a lost one for as long as any slot is free.

One case remains, because two requirements contradict each other in it. Take two runs in which a fade destroys the turn. In one nobody else wants the last free slot, and the
turn is repeated. In the other a speaker claims it before the presenter can know of the loss. A request to speak outranks the schedule, and `floor_stability` and
`single_sender` then forbid the repeat for as long as the four speakers stay. Such a turn counts as a slot that was not won.

## Testing the checker

A misbehaving station behind a switch would put faulty code in the product. The tests provoke the real
code with a fault or a command instead, assert that the run passes, and delete the cause from the
evidence. Each numeric limit is also tested from both sides on a synthetic run.

## Silence as each process saw it

Seeds 205578 and 206566 failed on three places where the checker departed from the definition of silence. **The protocol did not change for them.**

| Seed | The checker | The definition |
|---|---|---|
| 206566 | Clause 4 of `agreement` never added up silences | They add up for a station that received nothing between them, in every promise |
| 206566 | A restarted process was credited with the packets that its predecessor received | It received nothing. We still credit it with them unless some station, a possible relay, missed them all. |
| 205578 | After 6.5 s of silence a holder returned during a station's fade, and the station timed it out. That passed only if the station never heard the rest of the transmission. | The grant ended there by 5 s of silence. No timeout avoids this on a silent channel, since the holder may return 0.6 s before any of them. |

A grant that was won and given up in one microsecond had no length, so stations that named it broke `agreement`. It now lasts 1 µs. That took 1 of about 1,000 contested takeovers.
