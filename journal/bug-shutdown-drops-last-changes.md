# A removed question returned after a shutdown

**Found by** a model's checker of real stations' records.

**How it showed.** A campus showed two removals within a second and got SIGTERM. When it next presented, the second question was back.

**Cause.** Copies of others' entries are written at most once a second, and the shutdown did not ask for that write.

**Fix.** The shutdown requests a write and waits for it.

**Test.** `shutdown_stores_a_removal_that_the_station_has_just_shown`.
