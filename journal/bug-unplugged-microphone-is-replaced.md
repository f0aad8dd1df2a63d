# An unplugged microphone was replaced by another

**Found by** a model that tested real stations with a PulseAudio server.

**How it showed.** The source of `pulse:NAME` was removed on air. Every campus heard the computer's other source, with no problem listed, also after the first had returned.

**Cause.** The server moves a stream to its default source, unless the stream forbids that. ffmpeg has no option for it, and logs nothing.

**Fix.** The station asks the server for the source's index before it starts ffmpeg, and again before it delivers each frame. If the index is gone or differs, the frame is dropped and the capture starts again.
A periodic probe with ffmpeg was rejected: it would send the other source until the next probe, and miss a quick replug.

**Cost.** One request on a local socket for each frame of sound, and the `pulseaudio` crate. A server whose socket that crate does not find, such as a remote one, is not watched. PipeWire was not tested.

**Test.** `unplugged_pulse_source_is_a_problem_and_is_not_replaced_by_another`.
