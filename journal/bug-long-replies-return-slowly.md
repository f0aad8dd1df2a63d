# Long replies took minutes to return to a presenter

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A presenter lost its disk after 20 replies of 500 bytes. The campuses took 46 to 120 s to return them, against the 25 s of `poll_tally`.

**Cause.** A campus sent one body of replies, which holds one long reply, and waited until the presenter had broadcast its whole list again. Questions and answers already had four more bodies.

**Fix.** Replies get four more bodies too. Each names the first reply of the previous one, so the presenter's order does not depend on which arrive.

**Test.** `twenty_long_replies_return_within_25_s_after_a_lost_disk` had 10 of 20 before.
