# A restored backup replaced the students' newer questions at the next restart

**Found by** a model that tested the station from outside.

**How it showed.** After a restart, a backup was copied into the state directory. The console showed the old and the new question, and after another restart only the old one.

**Cause.** The classroom wrote after a merge only if its process had written before, and this one had only restored.

**Fix.** It also writes if it had restored records before. The first content still causes no write, which would renew its 24 hours.

**Test.** `backup_that_is_restored_after_a_restart_replaces_no_newer_question`.
