# A replaced share returned after a restart, and captures had no limit

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A share that another tab's slides had replaced went on air again after a restart. Show slides did nothing in that other tab. 75 replaced captures with 1080p pictures aborted a station that had 1 GiB.

**Cause.** A replaced capture stayed connected with its buffer, and its page connected again to the new process.

**Fix.** The station closes a replaced capture with the code 4001, and the page stops its devices. At most six such connections wait for their client's confirmation: dropping one at once could reset it before the code arrives, and the page would connect again. A tab ends another's capture by opening one and closing it with the code 4000.

**Test.** `replaced_capture_is_closed_with_its_code`, and "stops a share that another tab replaces" in `tests/browser/sources.test.js`.
