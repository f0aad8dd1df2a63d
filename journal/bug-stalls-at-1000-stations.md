# A host does not run each of 1,000 stations in time

**Found by** CI, and traced by a model. Open. [One rule](stall-rule.md) has since replaced the allowances below.

**How it showed.** `default_codec_keeps_the_promises_for_1000_stations` failed on commit 49abdd8, at 11% steal, with one violation of `agreement` that lasted 3 ms and with no `host_overload`: station 130 had logged
`silence_ms` 1003, and the holder had been silent for 1,870 ms.

**Cause.** A station logs each step of 500 ms, and the checker allows that record to be 100 ms late. This one was 104 ms late. `/api/state` computes `silence_ms` when it is asked, so the value was not wrong: the station did not run.
`host_overload` starts at 200 ms, so a stall between the two limits fails `agreement` alone. The run's evidence was not kept, so this follows from the message and the code.

Two more runs measured the stalls, as the lateness of about 204,000 heartbeats each, beside each core's steal in samples of 250 ms:

| Seed | Worst steal over 5 s | Lateness in ms: median | 99.9% | 99.99% | Maximum | Over 80 ms | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| 92001 | 17% | 7 | 25 | 52 | 179 | 4 | Passed |
| 92002 | 33% | 7 | 42 | 94 | 225 | 39 | Failed `host_overload` once, `audio_playout` once and `media_continuity` three times |

- 19 of those 43, and all five violations, fell in samples in which the hypervisor took at least 100 ms from one core.
- The other 24 had less steal. Four were processes that had just been started, with 200 others, while at least eight of the listeners' cores were idle for under 20 of 250 ms. The rest came in three bursts and one single case, and were not traced.
- The listeners' cores were idle for about 40% of the time, so the cause is no longer the [loss of batching](bug-listeners-stop-batching.md). Each has 48 stations, which all get the same packet at once.

**No fix.** A station cannot log while it does not run, and the checker's limits must stay. On a campus each station has its own computer.

**Test.** The two tests with 1,000 stations run unchanged, and may fail only as `tests/support/known_failure.rs` records. Their earlier mark admitted every violation of `agreement` and `media_continuity` once `host_overload` had failed anywhere in
the run, and did not admit this one. Now each listed violation must begin and end within 4 s of a `host_overload` or of a sample in which one core lost 100 ms, or be one of at most 20 late records. A stolen core needs no `host_overload`,
because most stalls fall between heartbeats, but the run may then have at most 300 violations, and none of `late_join` or `screen_freshness`. A report lists 50 violations of each check, and further ones are only counted.

**What failed.** A first version bounded neither the duration nor the count, which a model's review found. That review also asked to require `host_overload` as before. The next CI run, on commit b5f11895, ruled that out:
at up to 26% steal it had 65 violations of `media_continuity` and no `host_overload`. The three stations that were looked at had logged nothing for 200 to 284 ms, from the same instant. The mark is therefore wider than before in that one respect, and one stolen core excuses any station for 4 s.

**Later runs,** all on commit 454bee9. Steal is the runner's figure for its worst interval.

| Seed and codec | Steal | Violations |
|---|--:|---|
| 1, H.264, in CI | 26% | 10 of `media_continuity`, 1 of `host_overload` |
| 1, default, in CI | 17% | 11 of `agreement` |
| 92003, H.264 | 40% | 1,456 of `media_continuity`, 124 of `agreement`, 3 of `audio_playout`, 23 of `host_overload` |
| 92004, default | 42% | 286 of `media_continuity`, 2 of `audio_playout`, 5 of `host_overload` |
| 92005, H.264 | 44% | 249 of `media_continuity` |

The three `agreement` violations that were read in the second run were late records of one step, 1 s after a speaker's pause. All listeners take that step at once, so its own cost may add to the stall. That is not measured.

**The mark since then** uses the [probes of all tests](bug-host-stalls-fail-tests.md). It is narrower in that it excuses no wrong holder or repeated frame, needs a stall in each second of a long violation, and judges the second of each violation past the 50 that are quoted.
It is wider in that the 100 ms may add up over 8 s, the limit of 300 is per stalled core, a late frame needs only a stall of half its lateness, and a late RTP output is expected too.

**Two failures with no measured stall.** On commit d021708, CI failed both tests, at 17% and 23% steal, although no probe was 15 ms late and no core lost 100 ms in a sample. The first had 21 violations of `media_continuity`, all within 3 s, and those that were read lacked 160 to 240 ms.
Six of its stations were looked at. Each had logged nothing for 200 to 270 ms from about 98.95 s, with at most one short break. We take that for a wait in the queue of a core that lost time in short slices, which a real-time probe does not share.
A third run sampled each listener's waiting time to confirm that, but it had no steal, no wait of 230 ms and no violation. So the cause is not confirmed.

The mark now also expects, without a measured stall, a loss of up to 450 ms that lasts for up to 6 s, within the same limit of violations, and a record of a silence that is up to 300 ms late. Steal counts from 50 ms in a sample.
**A fault of the protocol that costs a few of 1,000 stations that little audio would pass too.** The other scenarios and the simulator have no such allowance, but the lower threshold of steal applies to every test.

A model's review objected to that mark, and it was narrowed:

- A `media_continuity` violation past the 50 that are quoted counted as brief, whatever its size. A report now keeps 10,000 violations of each check, each is judged by its own message, and a run with more fails.
- The allowance needed no steal, although both failures had some. It now needs a recorded stall of any length near the loss: a probe that is 15 ms late, or 50 ms of steal in a sample.
- It allowed 300 losses for each core that stalled for 100 ms in all, so up to 9,600. It now allows 300 in a run.

A second review found it wider in one respect. In the other scenarios, a violation of `agreement`, `audio_playout` or `observer_agreement` past the quoted 50 always failed if none was quoted in its second. It now passes at a stall of its own time and size, as the first 50 do.

Two objections stay open. The 450 ms come from the stalls of 0.4.0, not from these. The 300 ms for a late record follow from the stalls of 284 ms above, and no record that late has been seen.
