# A studio's picture from before the grant went on air

## How it showed

Two models that tested release 0.4.0 found it. An encoder sent a screen off air and exited, and its last picture was broadcast at a later grant. With B-frames, one camera picture of the previous encoder was sent when the next connected.

## Cause

A UDP, SRT or RTMP input always runs. Its screen kept the newest picture for the next encoder thread. A decoder keeps reordered pictures until it is drained, and they were then dated 50 ms ago. Buffered sound from before an unmute had no check either.

## Fix

One rule covers all three media: a frame is delivered only if its time at the source is not before that of the first packet that arrived while the medium was on air, from the current sender.
The kept picture is forgotten off air. The cost is that a screen whose encoder sends only changes appears with its next change.

## Tests

In `tests/station`: `no_picture_of_an_encoder_that_ended_before_the_grant_goes_on_air`. In `crates/lectern-ingest`: `sound_that_arrived_before_its_selection_is_not_delivered`.
