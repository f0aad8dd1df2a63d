# A test of video files was refused on two cores

**Found by** a model, which ran `scripts/test real-time` from a fresh clone on two cores.

**How it showed.** `outside_encoder_takes_files` failed with "this host is too small: the scenario needs about 4.3 cores and 2 are available".

**Cause.** It did not reduce its scenario on a small host, as the other large ones do.

**Fix.** Under eight cores it leaves out the camera, which it does not measure, and says so. On a larger host it is unchanged.

**Test.** `taskset -c 0,1 cargo test --release --test video_files`.
