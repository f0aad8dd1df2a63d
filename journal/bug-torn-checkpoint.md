# A kill during a checkpoint's write ended the grant

**Found by** a model's run of the whole CI. `real_station_resumes_through_a_crash_loop_beside_its_clone` had three grants: after one kill, none of four later processes
resumed, and the lecturer was off air for 5.5 s.

**Cause.** A holder rewrites its checkpoint before each packet, and did so in place. A kill during that copy left a wrong checksum, so the next process deleted the segment.
We stopped a sending station of 0.4.0 with SIGSTOP at 10,204 random times, and 2 of them left a wrong checksum. The test has five kills, so that is one run in about 1,000.

**Fix.** The segment has two buffers. A write fills the unused one, and one byte then selects it. The previous checkpoint is safe, because the packet that it does not count has not been sent.

**Test.** `write_that_a_crash_interrupts_leaves_the_previous_content` reads the segment before each store of a write.

**Not shown.** The failed run's evidence was gone, and the failure did not recur. This cause has its symptoms, but is rare enough that there may be another. These found none, in 0.4.0:

| Attempt | Failed resumptions |
|---|--:|
| The test's scenario on real processes, on a busy host | 0 in 18 runs |
| Four holders that are killed every 0.5 s | 0 in 480 kills |
| The scenario in the simulator, with audio only and random delays of each start and request | 0 in 1,500 runs |
