# The console suggested that a sent screen was private

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A second speaker read "Your screen is shown once X hands over" while every campus could open it.

**Cause.** The sentence described only the stage.

**Fix.** It now starts with "Every campus can open your screen now", also while the role is requested.

**Test.** "takes a clip's sound off air for a request to mute, also across a restart, and says what is sent" in `tests/browser/sources.test.js`.
