# Two restarts hid the 45 s without a speaker

**Found by.** A model's search of random series of seminars, seed 1007803.

**How it showed.** A campus missed a release and restarted twice. It reopened the expired seminar at every station.

**Cause.** A restarted station assumes that it had a presenter for up to 30 s after its last write. It stored that guess as the start of the vacancy, and the next process took it for the last time at which it had heard a speaker.

**Fix.** The time since the last speaker is stored by itself.

**Test.** `campus_that_restarts_twice_counts_the_whole_time_without_a_speaker` failed before.
