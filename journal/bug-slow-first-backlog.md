# A first backlog that drained slowly played late audio

**Found by** a model's runs of 24 stations with 480 restarts on a host that was stopped for a quarter of the time: one `audio_playout` violation in three runs.

**Cause.** A new receiver takes the lowest transit time for the channel delay, and held its audio for the first 40 ms, in which a backlog was assumed to end. After that it trusted the
transit times of a backlog that was still draining.

**Fix.** The 40 ms start again whenever the transit time has fallen by over 10 ms. That covers a backlog that drains at 1.25 times its rate or faster. A slower one still looks like the channel.

**Test.** `first_backlog_that_drains_slowly_plays_no_late_audio` played a frame at 519 ms before the fix.
