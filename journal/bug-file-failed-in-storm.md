# A storm at the sender made a delivered file fail

**Found by** a model, which had recorded it as a limit of 0.4.0.

**How it showed.** By calculation, a file of over 50 MB with the shortest repeat time was reported as failed.

**Cause.** A storm takes 17% of the echoes, which leaves 1.04 times the size, and 1.1 are required.

**Fix.** The repeat of an unconfirmed file lasts for up to a tenth of the first pass, which leaves 1.14. A lower threshold would report success for a file that a station in rain cannot decode.
A first version extended every repeat, because we thought that the checker could not see echoes. That loosened `silent_receivers` on a clear channel too.

**Test.** `large_file_with_the_shortest_repeat_is_confirmed_through_a_storm_on_the_downlink` and `confirmed_file_repeats_for_no_more_than_its_repeat_time_and_overtime`.
