# A question lost its repeated time slots

**Found by.** A model's search of random series of seminars: 2 of 11,000 failed `state_sync` this way at 5% loss.

**How it showed.** A question reached the stations up to 0.2 s after its limit.

**Cause.** Its first time slot was lost, and the body then changed, as with a second question. The changed body drew a new ID. The presenter repeated the time slot for the old one, and the new bid waited for those unused time slots.

**Fix.** A body keeps its ID. If it had been sent it also bids again, in case the earlier version arrived.

**Test.** `question_whose_body_changes_after_a_loss_keeps_its_repeated_time_slots`.

**At 10% loss**, which is an outage and has no limit: 11 stations that each ask twice within 3.5 s, 100 simulated seeds. The slowest question of a run took 2.3 s at the median both before and after, and 4.8 s and 3.8 s at worst. Each lost time slot still costs a round trip.
