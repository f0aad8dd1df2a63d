# A restore in place costs the file that is on air (open)

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** A backup from 10% of a transfer was restored with `cp -a` at 60%. The receiver heard 137% of the file, and stayed at 73%.

**Cause.** `cp` truncates the open file in `.lectern/partial`, which erases half of the file's symbols. The station notices only when it decodes, and then also drops the records behind the hole.

**Fix.** None. By calculation, noticing at once would leave 10% and the 77% that followed, so the file would still have to be sent again. Only a second copy of every symbol would save it, which doubles the space. Renaming the file every few seconds would keep a restore from opening it. That was not built: a backup that lists the directory and then copies a name that is gone would fail in plain use. The manual says to leave that directory out of a restore.

**Test.** `known_issue_restore_over_an_incomplete_file_costs_its_newer_symbols`, which is expected to fail.
