# A console that woke up executed an old countdown again

**Found by** a model that tested the console in a real browser.

**How it showed.** A laptop slept during a countdown, which ran out on the hall's console. When it woke up, it released the hall's later grant, or muted the microphone.

**Cause.** A page that saw the outcome of a countdown sent its command again, although the station had executed it. That outcome stays in the state.

**Fix.** The page only switches its own devices off.

**Test.** "do not take the hall off the air when the laptop learns late of a countdown to mute", and the same for a release, in `tests/browser/two-browsers.test.js`.
