# A restart dropped accepted transfers without a trace

**Found by** a model, which had recorded it as a limit of 0.4.0.

**How it showed.** After a restart the list of outgoing files was empty.

**Cause.** It was only in memory.

**Fix.** The unfinished transfers are stored before the request is answered, and the next process lists them as failed. They are not resumed.

**Test.** `transfer_that_a_restart_ended_is_listed_as_failed_until_it_is_sent_again`.
