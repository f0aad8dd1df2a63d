# A clip in the console was silent on air in some channel layouts

**Found by** a model that tested the console in Chromium and Firefox.

**How it showed.** A clip with stereo in opposite phase, or in Firefox with speech in the center of 7.1, had the level 0 at other campuses, with no notice.

**Cause.** Web Audio mixed to mono. It takes the mean of two channels, and only the first of 3, 5, 7 or 8.

**Fix.** The worklet gets every channel and mixes them as the station's inputs do, inverting the right channel while the sum is 10 dB under the difference.

**Test.** "sends a clip whose stereo is in opposite phase" in `tests/browser/film.test.js`, and `tests/browser/downmix.test.js`. A reported clip of 3 channels was itself silent: ffmpeg 5.1 wrote no sound for `pan=3.0|FC=c0`.
