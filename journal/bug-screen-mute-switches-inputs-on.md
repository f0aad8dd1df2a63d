# A request to mute the screen's sound switched every input on

**Found by** a model, when its test of the request limits used that request as a mute.

**How it showed.** `PATCH /api/floor` with only `{"mute_screen_sound": true}` put the configured microphone and camera on air, and muted nothing.

**Cause.** A body without `media`, `add` and `remove` counted as empty, which selects every configured input.

**Fix.** The field makes the change relative, as `add` and `remove` do.

**Test.** `mute_of_the_screens_sound_switches_no_input_on`.

A model that tested the fix found that `"mute_screen_sound": false`, or `captured`, alone still selected every input. Only a body without any field does now. The same test covers that.
That fix accepted `null` in those two fields, which again counted as an empty body. It is refused, as before.
