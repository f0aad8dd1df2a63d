# Two campuses with 14 s of 20 ms packets in common were not aligned

**Found by** a model that tested the alignment from outside.

**How it showed.** With clocks 100 s apart, a turn of 50 s was listed as 150 s, with outages.

**Cause.** The 10 s of common sound that align two files were counted as 1,000 packets.

**Fix.** The count follows the median interval of the file's packets.

**Test.** The last case of `short_common_part_aligns_two_campuses_unless_it_is_a_replayed_clip`.
