# A slot that stayed very slow lost speech long after its fall

**Found by** a model that tested real stations: at 1,000 kbit/s, 2 of 4 one-minute runs of a lecturer with a deck had gaps of up to 8.6 s, 15 to 50 s after the fall. Release 0.4.0 has it too.

**Wrong guess,** from the code alone: that a queue which three drains did not shrink was taken for a longer path. That follows, but is not the start.

**Cause,** from a log of the estimator. At 750 kbit/s a full packet takes 15 ms in the modem, and a small one 1 ms. A window of only full packets and then one with a small packet looked like 12 ms of jitter,
which raised the threshold for a queue from 16 to 72 ms. The next probe discounted that jitter and overshot, and the queue stayed under the threshold. Rates were also wrong by one packet,
which is 7% of a probe: the time between two packets is that of the first, and we counted the second.

**Fix.** Each delay is reduced by the packet's extra air time at the estimate. A fall of the delay that a smaller packet explains is no jitter, which covers the time before the first estimate. Rates count the earlier packet.

| Runs of 100 that overflow from 15 s after the fall | 500 kbit/s | 750 | 1,000 |
|---|--:|--:|--:|
| Before | 100 | 72 | 1 |
| Air time and the counted packet | 5 | 0 | 0 |

The five never left the first overflow, which the rule on falls addresses. The longest queue of a run at 1,000 kbit/s fell from 60 to 31 ms on average, and the sender uses 0.8% less of the slot.

**Test.** `slot_that_stays_very_slow_does_not_overflow_again`, which has 500 kbit/s too.
