# A clock that was behind mixed two seminars into one video

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After a reboot that set the clock back, both lectures played at once.

**Cause.** Files are placed by the wall clock alone.

**Fix.** When the recorder samples the clock, it starts after the recordings that end up to a day later. Such files are dated too late, but in order. The limit keeps one file from a clock that was years ahead from moving all later ones.

**Test.** `seminars_of_two_processes_stay_apart_even_if_the_clock_is_behind`.
