# A change of the screen's size broadcast test slides

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** `PUT /api/screen` with only a size put generated slides on air at a station without a screen input.

**Cause.** The settings started with the generator's content, whatever the input was.

**Fix.** They start with the configured content, or with `off`.

**Test.** `screen_size_alone_selects_no_content`.
