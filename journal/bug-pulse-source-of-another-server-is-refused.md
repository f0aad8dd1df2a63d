# A source of another PulseAudio server was refused

**Found by** a model that tested a fix on real stations.

**How it showed.** `PULSE_SERVER` or client.conf selected the server of `pulse:NAME`, and the user's own server also ran. There was no sound, and a problem said that the source was not plugged in.

**Cause.** The check for an unplugged source asked the user's own server, and ffmpeg was not started.

**Fix.** If that server lacks the source, ffmpeg lists the sources of the server that it selects. One that is only there is captured without the check. Starting the capture unconditionally was rejected, because a server might answer an unknown name with its default source.

**Test.** `pulse_source_of_another_server_than_the_default_one_is_sent`.
