# A backup from another key path is ignored (open)

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** A replacement computer had the key at another path, stored a description, and then got the backup. It showed no tallies, and no problem.

**Cause.** The station follows an alias only if it has no subdirectory of its own. The backup's stays beside it, unread and unchanged.

**Fix.** None. Preferring the alias would hide the newer subdirectory instead, and two stations that share a name, a key and a state directory would take each other's. The disk is the same in two runs: after this restore, and where two such stations each have a subdirectory of release 0.4.0 and the other one has written the alias
(`stations_of_one_name_and_key_keep_the_directories_that_they_had_before_aliases`). Adopting or merging the other subdirectory is wrong in the second run, so both are kept. Restoring into an empty state directory works.

**Test.** `known_issue_backup_of_another_key_path_is_ignored_beside_an_own_directory`, which is expected to fail.
