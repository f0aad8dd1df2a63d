# A recording had another seminar's title

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Slides that were opened before the title was typed gave the previous title, and a title typed 2 s before the end renamed the finished seminar.

**Cause.** The last title of the presenter's first file named the seminar.

**Fix.** The title that a presenter showed longest does. A leftover title that its presenter then edits counts a tenth for 5 min. The first version always counted the previous title a tenth. Another model showed that a guest's short talk then named a weekly course, and split it at a reboot.

**Test.** `title_of_the_previous_or_the_next_seminar_does_not_name_a_seminar`, `short_title_of_a_guest_neither_splits_nor_names_a_seminar`.
