# Clips were sent at one picture a second, or rotated

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Firefox sent 10 frames in 6 s, and ignored a clip's rotation. Chromium sent as few of a silent clip in a hidden tab.

**Cause.** Firefox's frames of an element have whole seconds as timestamps and no rotation. A hidden tab's timers are throttled.

**Fix.** Firefox draws the clip on a canvas up to 30 times a second, which gave 105 frames in 6 s on a busy host. A worker is the timer, which gave 123 in 5 s in a hidden tab.

**Test.** `tests/browser/firefox.test.js`, and "reads a clip while the page's timers are throttled" in `tests/browser/sources.test.js`.
