# Abandoned downloads stalled every download

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After one address abandoned 2,000 downloads, another waited 51 s for 100 kB.

**Cause.** Each chunk reserved its time on the shared clock before it waited, and a cancelled one never returned it.

**Fix.** A chunk waits in a queue and takes its time only when it is sent. Each address has one entry in that queue, so parallel downloads do not delay others either. The same download now takes 0.08 s.

**Test.** `neither_abandoned_nor_parallel_downloads_of_one_address_delay_another`.
