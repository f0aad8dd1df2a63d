# A slot that stays very slow loses speech long after its fall

**Found by** a model that tested real stations: at 1,000 kbit/s, 2 of 4 one-minute runs of a lecturer with a deck had gaps of up to 8.6 s, 15 to 50 s after the fall. Release 0.4.0 has it too.

**Reproduced** in the simulator, where 2 of 24 seeds of such a lecturer fail `media_continuity` at 1,000 kbit/s, and none at 1,500. In the uplink's own model, the queue returns to over 90 ms with most seeds at 750 kbit/s.

**Cause,** from the code alone: a probe only raises the estimate, and `handle_queue` adds a queue that three drains did not shrink to the base delay.

**Still open.** No fix was tried. The test is `known_issue_slot_that_stays_very_slow_overflows_again`.
