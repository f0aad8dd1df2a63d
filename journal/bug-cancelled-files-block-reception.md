# After 64 cancelled transfers, every file was refused for an hour

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** A handout was refused with "64 other files are incomplete", with 19 MB of 20 GiB used. A restart did not help.

**Cause.** The limit on the number of incomplete files counted those that were off air, and they could be evicted only after an hour.

**Fix.** At that limit, the file that has been off air longest gives way. The hour still applies to the quota and the disk's space.

**Test.** `oldest_of_64_interrupted_files_yields_to_a_new_one`.
