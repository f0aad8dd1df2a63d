# The repeat time ran out unused beside a camera

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A station missed 5 s of a file with a repeat time of 20 s, and stayed at 77% while the sender reported `finished`.

**Cause.** The repeat time was wall time, at any rate.

**Fix.** It counts in proportion to the sender's highest rate, until the repeat is as large as the first pass. So a transfer beside a camera lasts longer. To shorten that, such a repeat takes half of the idle packets while the sender's echoes show no loss. The checker counts the time in the same way.

**Test.** `slow_repeat_replaces_as_many_packets_as_a_fast_one`, `repeat_beside_a_camera_covers_a_cut_of_the_fast_first_pass`.

**Cost.** This and `bug-file-failed-in-storm.md` widen `silent_receivers`: 0.4.0 counted plain time on air, so its checker fails a sender that repeats for longer than its user's `repeat_s`. A model's review pointed that out.
The old accounting for an explicit `repeat_s` would undo both fixes, since both cases set one. The extension is bounded by the bytes of one more first pass, and by a tenth of its time for an unconfirmed file.
`repeat_time_that_counts_in_full_beside_a_camera_loses_a_file_with_a_shorter_outage` shows the conflict.
