# Commands failed in silence

**Found by** a model that used 0.4.0.

**How it showed.** **End seminar**, a vote or a reply of spaces did nothing when it failed.

**Cause.** Pages show unhandled rejections. The command queue attached a handler to the promise that it returned, so no rejection of a command was unhandled.

**Fix.** The caller gets a promise of its own.

**Test.** `classroom-status.test.js` presses every button of three pages while each command fails, so it also covers later buttons.
