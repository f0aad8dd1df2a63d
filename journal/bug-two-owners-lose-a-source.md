# Two computers that repeated one request lost a source

**Found by** a model that tested the console in a real browser.

**How it showed.** The hall had the slides and a laptop the microphone. After some restarts one of them left the air, and its page saved that as a mute.

**Cause.** Each page tried `PATCH` and then `POST`. If both were refused first, the later `POST` replaced the media of the earlier. The pages' lock orders only the tabs of one browser.

**Fix.** `POST /api/floor` takes `add`, which makes or extends the request in one step.

**Test.** `two_clients_that_repeat_one_request_keep_each_others_sources` in `crates/lectern-console/tests/http`.
