# A stall of the host fails tests that measure real time

**Found by** CI, and traced by a model. Open. [One rule](stall-rule.md) has since replaced the allowances below.

**How it showed.** On commit d79aa1b, while the hypervisor withheld up to 50% of the CPU time, CI failed `av1_senders_keep_their_grants_through_a_silence_of_4900_ms`, `real_station_resumes_through_a_crash_loop_beside_its_clone` and
`no_queued_audio_is_played_after_a_receiver_or_a_sender_was_stopped`. In the first, one listener lost about 200 ms of all four speakers. The messages of the other two were not kept.

**Cause.** It is that of [the three audio tests](bug-audio-tests-on-a-busy-host.md) and of [the runs with 1,000 stations](bug-stalls-at-1000-stations.md), and only the last had a mark. We blocked five to ten cores at once with real-time threads of priority 99,
for 30 to 280 ms every 2 to 5 s. That reproduced the second and the third failure, and failed these:

| Tests | Failed | Failure |
|---|--:|---|
| Unit tests and the crates' own targets | 0 | |
| Scenarios on real processes | Nearly all | `media_continuity` and `host_overload`, and once each `agreement` and a late RTP output under `observer_agreement` |
| `tests/station`, without the multicast tests | 11 | Lost audio frames, uneven output, and loss or a sync error of an input |
| Ten browser test files, four of them already marked | 4 files | A late frame, silence, a click, a low frame rate, a late tone |

No stall broke `single_sender`, `frame_integrity`, `floor_stability`, `state_sync` or `poll_tally`.

A stall of the bus in a stream's first 2 s costs more than its length: 225 ms lost 730 ms of audio. By the code, the sender announces that delay as its maximum, and a new receiver, which must never play late, drops frames until its uncertainty has shrunk.

**No fix.** A frame that is due in a stall is late, and the promise is to drop it. Keeping all cores busy might shorten their wake-ups, but would take CPU time from its other guests, so we did not try it.

**Test.** Every test keeps its limits, timing, workload and seed. `tests/support/stalls.rs` adds one thread of real-time priority 50 to each core, which wakes every 5 ms and records each lateness of 15 ms or more. A station's threads have priority 1 at most,
so their load is no stall. A lost frame or a violation is expected only at a stall of its own time and size, and prints `KNOWN FAILURE`. `tests/host_stalls.rs` tests those rules, and `known_issue_receivers_pause_of_60_ms_loses_audio` shows the bug itself.

**What failed.** The first rules asked only for a stall of 100 ms within 4 s. A model's review showed that this excused repeated frames, wrong holders, a loss of any size and a lasting error, and that it missed violations before the 50 that a report quotes.
The second rules asked for half the lost time, which failed at the start of a stream, as above. The rule for `media_continuity` is now a sixth.
Two of ten more runs then failed: a stream that began 2 s after a stall lost 270 ms, and a stall came just after the scenario's end. The rules cover both.
The browser test of outside encoders accepted a stall up to 500 ms after a click, and one after its last sample for silence. Neither can be the cause, so both spans now end with what they excuse.

**What the mark costs.** While the host stalls, a timing bug of up to twice the stalled time goes unseen, and a loss under `media_continuity` of up to six times that.
A second review objected to that factor, which we kept: the first 2 s of a stream need about four. We took its other remedies, except that the tests of inputs still match stalls over the whole feed. Of the violations that a report does not quote, only the check and the second are known.
