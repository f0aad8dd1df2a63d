# After a film, events went to the wrong file and slides had no chapter

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** A film ended during a disk stall of 15 s. The video showed the third page's focus area on the first two, and none of them had a chapter. Without any fault, 3 of 6 pages that followed a film had none.

**Cause.** A change of codec split a write's frames between two files, but gave all of its events to the first. And the export looked for changes of the scene only within one file.

**Fix.** The events are split at the start of the next file. The export also compares the scenes on both sides of each segment's start, which covers older files.

A tester showed that this split dropped an outage which ended with the change of codec, because it is logged after the new scene. It stays in the earlier file (`outage_that_ends_with_a_new_file_stays_in_the_earlier_one`).
The list had always cut such an outage off at that file's last frame. A file now lasts until the end of its outages (`outage_that_ends_with_a_change_of_codec_is_listed`).

**Test.** `each_slide_after_a_film_has_a_chapter`.
