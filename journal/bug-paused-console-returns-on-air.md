# A paused browser went on air by itself long after its request

**Found by** a model that tested the console in a real browser.

**How it showed.** A browser was paused on air, and its station restarted. When the browser continued 70 s later, its microphone was on air with no click, against the limit of 60 s.

**Cause.** The page dated each state when it read it, so the states that had waited in its connection looked new.

**Fix.** After 5 s without a state, the states of the next 5 s on that connection do not date the request.

**Test.** "stay off air if the laptop reads the states from before a restart two minutes late" in `tests/browser/two-browsers.test.js`.
