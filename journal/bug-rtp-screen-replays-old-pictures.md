# An RTP screen replayed pictures of any age

## How it showed

A model that tested release 0.4.0 found it. An encoder that sends only changes showed red, blue and green off air. All three were broadcast at a grant 15 s after red had gone.

## Cause

The current picture needs its whole reference chain, and a chain of up to 10 frames may have any duration.

## Fix

If a picture of the chain was replaced more than 2 s before the grant, a thread decodes the chain and encodes only the current picture. Later frames refer to the encoder's chain, so they take the same way until its next keyframe.
Those frames are not bit-exact.

A model that tested the fix found that a stopped screen with B-frames then got no picture, because the station's decoder fails on it. A chain that cannot be decoded is sent as it is if it spans at most 2 s.

The new encoder declares limited-range BT.709, so full-range and BT.601 screens had wrong colors. Their samples are now converted.

The last picture of an encoder that had ended was sent too, however old. RTP does not tell such an encoder from one that rests, and an age limit would withhold a still slide. RTCP's BYE does not help: ffmpeg sends it only on request, and a killed encoder never.
So the station sends an empty datagram to the encoder's port, and an ICMP error keeps the picture off air. It leaves from the input's socket, because a connected socket refuses any other source.
Only a picture that is over 6 s old is checked, and starts 0.2 s later: a program may send each slide from a new process and switch the screen on 3 s later, as two tests of 0.4.0 do.
A model that tested the first version found two faults. It measured the age at the floor request, and so missed an encoder that ended later. It also took a firewall's "administratively prohibited" for a closed port. Their tests are `last_picture_of_an_rtp_screen_that_ended_during_the_floor_request_stays_off_air` and `only_a_closed_port_and_no_other_icmp_error_ends_an_encoder`.
It then found that a probe from a wildcard socket had another source address than the encoder was connected to. The probe now leaves from the frames' destination (`connected_encoder_on_a_second_address_has_ended_only_once_its_socket_closes`).
A computer that is off or behind a firewall gives no answer, and still looks like one that rests.

The rest has no fix. In each of these pairs the station gets the same datagrams and requests, and the documentation of 0.4.0 promises the picture in the first run:

| The picture must go on air | It should not |
|---|---|
| A script sends a slide with ffmpeg, which exits, and switches the screen on 3 s later. | A studio's encoder sends that picture and ends, and a user switches the screen on 3 s later. |
| An encoder rests behind a firewall that drops the probe. | Its computer is off. |
| An encoder of a multicast group rests, and its connected socket refuses the probe. | It has ended. |

## Tests

In `tests/station`: `an_rtp_screen_sends_no_picture_that_it_had_replaced_long_before_the_grant`, `a_stopped_rtp_screen_that_the_station_cannot_decode_is_sent_with_its_short_chain`,
`a_resting_rtp_screen_that_is_encoded_again_keeps_its_colors` and `last_picture_of_an_rtp_screen_that_ended_stays_off_air`. Open: `known_issue_last_picture_of_an_rtp_screen_that_just_ended_goes_on_air`.
