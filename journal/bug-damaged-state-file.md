# A damaged state file was destroyed, and an empty one not reported

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** One flipped bit made the station ignore 100 tallies, and its next write replaced the only copy. A file of 0 bytes listed no problem.

**Cause.** Nothing kept content that could not be parsed, and empty content stood for a missing file.

**Fix.** A missing file has its own value. Damaged content is copied to `NAME.damaged-HASH` before any write replaces it. The station does not salvage its intact parts: one checksum covers the file, so it cannot tell which they are.

**Test.** `state_outlasts_a_kill_and_a_damaged_file_is_a_problem`, whose new assertions fail on 0.4.0.
