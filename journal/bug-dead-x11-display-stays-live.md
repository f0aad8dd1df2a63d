# A 16-bit X display that had exited stayed on air as live

**Found by** a model that tested real stations.

**How it showed.** The last picture was sent as live with no problem listed, and the next display of that name was never captured. A depth of 24 was correct.

**Cause.** ffmpeg notices a closed connection only by its query of the pointer, which it omits at 16 bits.

**Fix.** ffmpeg is told to follow the pointer, which makes it query the pointer and cannot move an area that is the whole screen. It refuses any offset but 0, so the area always is.

**What failed.** Restarting the capture after a failed measurement of the size [stopped working captures](bug-refused-probe-stops-capture.md).

**Test.** `a_display_may_start_late_and_restart_beside_a_looping_sound` now has a display of 16 bits.
