# A configuration key in two spellings used one value silently

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** With both `playout_delay_ms` and `playout-delay-ms`, the first applied, wherever the lines stood.

**Cause.** TOML takes them for two keys, and the station for one.

**Fix.** The log names the ignored line. A refusal was rejected: the file opens in 0.4.0, and an upgrade must not keep a station from starting.

**Test.** `key_in_both_spellings_keeps_the_value_of_earlier_releases_and_names_the_ignored_line`.
