# The clones' test depended on how fast the stations started

**Found by** a model's runs of the whole CI: in `clones_with_equal_source_ids_hold_separate_grants`, `restart_gap_sample_count` was 0, and no promise failed.

**Cause.** The bus's weather starts with the bus, and a scenario's time 0 comes when its stations are ready. With seed 1 the presenter has a downlink fade from 18.326 to 18.526 s of
the bus, and it is spawned at 18.5 s of the scenario. If the stations start within 26 ms, as they can on an idle host, the fade overlaps the restart and excuses all seven samples. On a busy host they took 83 and 90 ms.

**Fix.** The test was wrong, and its scenario is unchanged. It had required one unexcused sample of any length. It now requires seven samples, excused or not, and that the restarted
presenter holds its slot again within 0.5 s of its request, which no fade of its downlink changes.
