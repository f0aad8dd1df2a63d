# An unquoted name loses a final zero

**Found by** a model that read the configuration's parser.

**How it showed.** `name = 3.10` names the station `3.1`.

**Cause.** Without quotes, TOML reads a number.

**Fix.** Keeping the digits was tried and undone. Another model showed that an upgrade then renames such a station, which loses its stored state and counts its answer twice. A stored configuration keeps its meaning, and `name = "3.10"` gives the other name.

**Test.** `unquoted_name_is_the_one_under_which_earlier_releases_stored_their_state`.
