# A second state file undid newer state

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A backup that appeared under a restarted presenter replaced its queue. Under a running one, a backup or a clock step restored a cancelled reservation and a discarded description.

**Cause.** The merge kept the own queue only if a presenter had announced it, and took an empty value for one that the user had not set.

**Fix.** The queues are merged, and a value that the user has entered since the start stays.

**Tests.** `backup_adds_to_the_queue_of_a_restarted_presenter` and `backup_restores_neither_a_cancelled_reservation_nor_a_discarded_description`.
