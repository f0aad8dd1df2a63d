# A clip lost most of its sound on a slow network to the station

**Found by** a model that tested the console in a real browser.

**How it showed.** A console played a 1920x1080 clip over a link of 100 Mbit/s. Another campus heard 29% to 43% of its sound, and nothing said so.

**Cause.** The sound shares a connection with raw pictures of 3 MB, which take 250 ms each on that link. The station allowed it 70 ms, so the blocks of a burst overwrote each other. The page also dropped blocks once 300 ms were unanswered.

**Fix.** If arrivals vary by over 70 ms in three successive half seconds, the station plays the sound as late as its latest blocks, up to 1.5 s. It returns to 70 ms once the bursts end. One stall changes nothing. The page keeps 1.5 s of blocks.
The same run then had 100% of its sound, and 1280x720 at 50 Mbit/s had 99%. The sound still has gaps for about 2 s after the picture starts to move. We did not measure lip-sync on such a link.

**Not tried.** A connection of its own would share the queue of an SSH tunnel. Smaller pictures would make a shared tab's text illegible.

**Test.** `bursts_play_whole_until_the_connection_recovers` and `single_stall_adds_no_delay` in `crates/lectern-station/src/input/sound_backlog.rs`.
