# A countdown ran out behind a clip in full screen

**Found by** a model that tested the console in Firefox.

**How it showed.** Only the clip was on the screen, and the floor was released after 15 s.

**Cause.** Firefox ignores `controlslist`, so the player can fill the screen. The page still confirmed that the countdown was visible.

**Fix.** It does not confirm while an element in full screen lacks the prompt. The presenter then sees "No console", as with an open dialog.

**Test.** "does not count down behind an element in full screen, such as a clip's player" in `tests/browser/chairing.test.js`.
