# A duplicated tab was taken for a reload

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** The copy took the microphone and the camera over, and ended a clip.

**Cause.** A duplicate gets a copy of `sessionStorage`, which holds the request.

**Fix.** Each page holds a Web Lock, whose name it stores. A page that cannot get its predecessor's lock within 1 s is a duplicate, and forgets the request.

**Test.** "changes nothing for a duplicate of the tab" in `tests/browser/sources.test.js`.
