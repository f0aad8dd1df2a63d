# Closing a leftover microphone prompt released the floor

**Found by** a model that tested the console in a real browser.

**How it showed.** A user requested the floor, left the browser's permission prompt open, and spoke through the station's input. Closing the prompt ended the grant, with "There is nothing to send".

**Cause.** The cancelled start of the microphone still failed, and the page then checked only the camera and the screen.

**Fix.** A cancelled start does not fail. The page cancels only its own request, and only if it has no source and no presenter role.

**Test.** "keeps the slot if the microphone's prompt is dismissed while the station's input speaks" in `tests/browser/slips.test.js`.
