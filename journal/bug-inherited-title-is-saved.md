# A restart saved an inherited title as the station's own description

**Found by** a model that tested the console in a real browser.

**How it showed.** A guest presented under the host's title "Part 1", and its station restarted. When it presented again after the host had set "Part 2", every station went back to "Part 1".

**Cause.** The page keeps a copy of the description for a station that restarts without its disk. While it presented, that copy fell back to the inherited title. The page also sent the copy after any reconnection, even if another console had discarded the description.

**Fix.** The copy holds only what a user saved, and goes only to a new process. Other stations return an inherited title.

**Test.** "does not save an inherited title as the station's description after a restart" in `tests/browser/slips.test.js`, and "return without a description that was discarded meanwhile" in `tests/browser/two-browsers.test.js`.
