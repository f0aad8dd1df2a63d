# A description that kept being replaced never arrived

**Found by.** A model's check of real stations.

**How it showed.** A new station got no version of a 64 kB description that was replaced every 4 s.

**Cause.** Each replacement abandoned the transfer in progress, which takes over 6 s.

**Fix.** The second early replacement in a row waits for that transfer. It waits no longer than the cold cycle is shorter than its deadline, so the limit of the last version still holds, and no rate is reserved for it.

**Tests.** `description_that_keeps_being_replaced_reaches_a_new_station`.

**A limit.** While the state saturates the holder's share there is no such slack, and each replacement restarts the transfer as before.
