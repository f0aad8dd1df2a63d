# A hangup cancelled an export under nohup, and a power cut removed a finished one

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** `nohup lectern export` exited 2 when its terminal closed. A power cut 2 s after "wrote" left no output.

**Cause.** A handler replaced the ignored SIGHUP. The directory was not synchronized after the rename.

**Fix.** An ignored SIGHUP stays ignored, and the directory and the console's report are synchronized.

**Test.** `export_under_nohup_outlasts_a_hangup`. The power cut was checked on an ext4 image, and `video_is_synchronized_before_it_is_named_and_its_directory_afterwards` checks the order of the calls.
