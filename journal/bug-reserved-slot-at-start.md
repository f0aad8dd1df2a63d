# A station that had just started took the reserved slot

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** 7 of 30 requests right after a restart took the last slot although it was reserved.

**Cause.** A station can bid before the presenter's first summary, which has the flag.

**Fix.** The last slot counts as reserved while a presenter is named and its summary is unknown.

**Tests.** `requester_that_has_just_started_leaves_the_reserved_slot_free` failed before the fix.

**Cost.** A new station's claim of the last free slot waits for that summary, which is sent every 200 ms.
