# The documented key change lost the new key

A model that tested release 0.4.0 from outside found it.

- **Symptom.** After `cat old.key new.key` with an `old.key` that had no final newline, the file was refused, or the new key became part of a comment and no problem was listed.
- **Cause.** The parser took one key for each line, and a byte order mark only at the start.
- **Fix.** The documented command adds the newline. The parser also reads joined keys, a byte order mark anywhere, and a key that continues a comment's last word. A key after a space or a separator stays commented out, and one after `.`, `!`, `)` or another key is an error, because it could be either. A comment that ends in a space or a separator and has no newline still hides the next key from `cat`.
- **Test.** `concatenated_files_keep_their_keys` and `key_that_is_commented_out_is_never_accepted` in `crates/lectern-station/src/config/keys.rs`.

**Undone in part.** A model that tested the fix showed that `#old` followed by a retired key made that the send key, and that other comments kept a station from starting, in files that 0.4.0 accepts. That is worse than the old bug, so a comment never yields a key again (`key_that_is_commented_out_is_never_accepted`). A key that `cat` joins to a final comment cannot be told from a commented-out one, which is why the manual joins files with `awk 1`. `known_issue_key_that_cat_joins_to_a_final_comment_is_lost` shows that case.

**No parser can fix the rest.** Joining a file that ends in `# old` without a newline to a new key gives the same bytes as typing `# old` before a retired key. The first needs the key accepted, and the second needs it refused.
Release 0.4.0 refuses it, and accepting a retired key would let its holder in. A lost key is reported as `wrong_key` when a station uses it.
