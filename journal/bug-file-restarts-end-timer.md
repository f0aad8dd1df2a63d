# Sending a file restarted the 45 s

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A lecturer released the floor and sent a handout 30 s later. The seminar did not end, so the next presenter continued it with its queue and poll.

**Cause.** A holder counted as a speaker until its first summary. The sender also dropped its mark for files one update before its grant.

**Fix.** A holder without a summary only defers the end, and counts as no speaker that was heard. The sender drops the grant first.

**Test.** `file_does_not_restart_the_45_s` failed before.

**Options.** Ignoring such a holder would let the 45 s run out at one station while the first summaries of a speaker are lost.
