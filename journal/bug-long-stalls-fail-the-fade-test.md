# Long stalls of the host fail the test of recorded fades

**Found by** a model, in one run of `recording_has_the_audio_that_fades_cost_the_live_output` at a load average of 110, whose message was not kept.

**How it showed.** We stopped the sender, the bus or the recorder repeatedly during the test, on the build of 9ec44530 and on a later one.
With stops of 100 or 300 ms during the speech, no run failed. With stops of 800 ms of the sender or the bus, 3 of 4 runs of the earlier build and 1 of 4 of the later one lacked 1 to 9 frames.
If such stops of 300 ms come about every second from the start, both builds also get no grant within the timeout.

**Cause.** By reading, a frame is recorded only if its repair arrives within 1.4 s of its capture, and a long stall beside a fade uses that up. It is a case of [the stalls of the host](bug-host-stalls-fail-tests.md).

**No fix.** The limit keeps a power cut's loss under 2 s. The test is unchanged, because the host's measured stalls are shorter.
