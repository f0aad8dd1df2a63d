# An RTP screen replayed pictures of any age

## How it showed

A model that tested release 0.4.0 found it. An encoder that sends only changes showed red, blue and green off air. All three were broadcast at a grant 15 s after red had gone.

## Cause

The current picture needs its whole reference chain, and a chain of up to 10 frames may have any duration.

## Fix

If a picture of the chain was replaced more than 2 s before the grant, a thread decodes the chain and encodes only the current picture. Later frames refer to the encoder's chain, so they take the same way until its next keyframe.
Those frames are not bit-exact.

A model that tested the fix found that a stopped screen with B-frames then got no picture, because the station's decoder fails on it. A chain that cannot be decoded is sent as it is if it spans at most 2 s.

The current picture is still sent however old it is. RTP does not tell an encoder that rests from one that has ended, and a still slide would otherwise never appear.

## Tests

In `tests/station`: `an_rtp_screen_sends_no_picture_that_it_had_replaced_long_before_the_grant`, `a_stopped_rtp_screen_that_the_station_cannot_decode_is_sent_with_its_short_chain`, and `known_issue_last_picture_of_an_rtp_screen_that_ended_goes_on_air` for what remains.
