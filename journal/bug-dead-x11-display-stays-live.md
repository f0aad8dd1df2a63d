# A 16-bit X display that had exited stayed on air as live

**Found by** a model that tested real stations.

**How it showed.** The last picture was sent as live with no problem listed, and the next display of that name was never captured. A depth of 24 was correct.

**Cause.** ffmpeg notices a closed connection only by its query of the pointer, which it omits at 16 bits. A failed measurement of the display's size counted as no change.

**Fix.** A failed measurement restarts the capture. That alone misses a server that restarts between two measurements, so ffmpeg is also told to follow the pointer, which makes it query the pointer and cannot move an area that is the whole screen.
A location with an offset has only the measurement.

**Test.** `a_display_may_start_late_and_restart_beside_a_looping_sound` now has a display of 16 bits.
