# Go on air again restored a source that another console had muted

**Found by** a model that read the code. It repeated in Chromium.

**How it showed.** A laptop was disconnected. Another client muted the microphone and released the floor. The laptop returned, with or without a restart of the station, and Go on air again put its microphone on air.

**Cause.** The page applied missed mutes only to a request that it was about to repeat by itself.

**Fix.** It applies them to its saved request at every reconnection, and after a reload that finds the request gone.

**Test.** "stay muted at Go on air again if another client muted them before ..." in `tests/browser/two-browsers.test.js`.
