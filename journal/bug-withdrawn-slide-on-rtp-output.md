# The RTP output repeated a withdrawn slide

## How it showed

A model that tested release 0.4.0 found it. A screen was withdrawn and returned as a film. The old slide was output first at 3 of 3 returns.

## Cause

The output repeats a still screen's keyframe. An AV1 frame made the source current again, but did not replace that keyframe until it was transcoded.

## Fix

A frame that is left to the transcoder ends the repetition.

A restarted station still outputs the current reference chain, so a player sees those pictures again. H.264 cannot mark a frame as decoded but not shown, and waiting for a keyframe would break the promise of a late join. Encoding the chain again would break the documented output: a station that starts late outputs the sender's frames unchanged, which
`static_screen_sent_just_before_it_goes_on_air_is_shown` checks. A station cannot tell whether its player outlived the restart or starts with it, and the second kind needs the whole chain.

**Failed attempt: SEI messages that hide the replaced pictures.** A chain of three pictures got a full-frame freeze with its release at the last one, or a recovery point that counts to the last one.
ffmpeg 5.1 and GStreamer's `avdec_h264` output all three pictures in both cases, as they do without a message.

## Tests

`a_slide_is_not_repeated_while_its_successor_is_transcoded` in `crates/lectern-station`. A test with real stations passed without the fix on a busy host, and was dropped. Open: `known_issue_restarted_station_outputs_the_reference_chain_again`.
