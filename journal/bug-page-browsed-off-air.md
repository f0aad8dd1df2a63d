# A page that was only viewed off air was broadcast

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Off air, a user viewed page 2 and turned to a damaged page 3. Every station then showed page 2.

**Cause.** The page that stands in for a failed one was the last that had been ready, on air or not.

**Fix.** Only a page that was on air stands in, and a placeholder otherwise. A keyframe request repeats only a page that is on air, and a live deck pushes no page off air.

**Test.** `page_that_was_browsed_off_air_is_not_broadcast_in_place_of_one_that_fails`.
