# A source that was started while the station was down looked on

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A clip, a share or a microphone stayed on in the console and never sent. A page that loaded just before a restart stayed without sound.

**Cause.** The station serves the scripts of workers and worklets, and their failure to load was only shown as a notice.

**Fix.** Such a source fails with a message, and the previous choice returns. The scripts of the audio output are requested again until they load.

**Test.** "refuses a source that is started while the station is down" in `tests/browser/sources.test.js`. The audio output has no test of its own: it showed as a rare failure of "stays muted after a reload and a restart".
