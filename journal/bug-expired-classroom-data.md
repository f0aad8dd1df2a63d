# Expired students' data stayed on the disk

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A day later the API listed nothing, but the file still had names, texts and addresses.

**Cause.** Expired content was ignored, and empty records caused no write.

**Fix.** The file is rewritten at once. The content stays in memory and returns if the wall clock is corrected, because after a reboot its age is only as right as that clock. That return has no test.

**Test.** `start_a_day_after_the_last_write_deletes_the_students_data` fails on 0.4.0.
