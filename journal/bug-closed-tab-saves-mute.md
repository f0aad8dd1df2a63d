# Closing a tab on air sometimes saved a mute

**Found by** a model, from a browser test that failed in CI.

**How it showed.** After a tab was closed on air, the next Request floor left the microphone off, in 10 of 63 runs.

**Cause.** The page took the end of a device's track for a mute, and Chromium sometimes ends the tracks of a closing tab while its script still runs.

**Fix.** The end of a device takes its source off the air, and leaves the saved choice alone. The same test then passed 63 of 63 runs.

**Test.** "leaves the slides of a closed tab off air with the next request" in `tests/browser/sources.test.js`, which now ends the track itself.
