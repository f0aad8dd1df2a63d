# The checker ended a silence before its next packet had arrived

**Found by** `lectern explore`, as `agreement` for 1 ms in seed 7405231. A model traced it.

**How it showed.** A station showed a slot as free whose holder had been silent for 12 s. It lost the holder's single packet at 20.103 s. The next one was sent at 20.415 s and arrived at 20.686 s, and the station named the holder in that instant.
The checker required it from 20.685 s.

**Cause.** A false alarm. The promise lets 5 s of silence last until the next packet that a process receives. If that was the first of its burst, the checker took its send time plus the channel delay, without its jitter.

**Fix.** It takes the logged delivery time, as it did for every later packet of a burst.

**Tests.** `expiry_ends_at_the_delivery_of_the_next_packet_with_its_jitter`, and the scenario in `tests/regressions.rs`.
