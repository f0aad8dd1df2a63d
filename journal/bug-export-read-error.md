# A read error during an export gave silence without a warning

**Found by** a model that tested the earlier fixes from outside.

**How it showed.** The disk failed after the file had been indexed. The export exited with 0, and its video had no sound.

**Cause.** The fix for bad sectors read zeros in their place at every read, but only the indexing reports damage. Zeros are a valid Opus packet.

**Fix.** A plain read fails. The export then reads around the bad sectors, and warns.

**Test.** `read_error_after_the_indexing_is_a_warning`.
