# A break was listed as an outage

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** An encoder stopped 3 s before the release, and the following break of 20 s gave "32 s lost in outages" and `cut_off`.

**Cause.** A turn was cut off if its media had paused, and a gap that touched an outage was lost as a whole.

**Fix.** The recorder is told of the release. Only the part of a gap during which a speaker was lost is an outage.

**Test.** `release_after_the_input_has_stopped_is_no_outage`, `break_after_an_outage_and_a_release_is_not_lost`.
