# One lost datagram put a mixed slide on air

## How it showed

A model that tested release 0.4.0 found it. One datagram of a slide change was lost. A mixture of both slides was on air for 0.9 s, until the studio's next keyframe, with no problem listed.

## Cause

The continuity counter was not checked, and the station renumbers it before ffmpeg reads the stream. Pictures that ffmpeg reported as damaged were sent too. A full queue before a decoder dropped packets in the same way.

## Fix

A gap in the counter discards the picture and all up to the next keyframe, and a problem names the loss. Unless that keyframe is an IDR picture, a new decoder starts there. Duplicates are dropped.
The counter has 4 bits, so two more checks follow: gaps in H.264's `frame_num`, and ffmpeg's own reports of damage, which also cover files and last until a keyframe. An I-picture ended them at first, but later pictures may refer past one (`damage_lasts_until_a_keyframe_and_not_just_an_i_picture`).

A loss now freezes the picture until the encoder's next keyframe. Reordered datagrams count as lost.

Over 4,500 runs of the seeded test, with three encoder settings, 6 passed a damaged picture to the decoder, where only ffmpeg's report can stop it. MPEG-TS has no checksum of its payload.
Two lost datagrams of 1,472 bytes hold 16 packets, which the test found, so a loss of packet alignment counts as a loss too.

## What failed

Dropping every packet that equals a recent one is wrong, because filler and still pictures repeat legitimately. A duplicate that comes 16 packets late has the expected counter. Such a packet is kept,
and its picture is released only when the next one confirms the count.

A model that tested the fix found that H.265 with intra refresh never resumed, because it has no keyframe. It now resumes at a parameter set, and its pictures are hidden until the next one. That is not enough for x265, whose refreshed columns
refer to the others: gray remains were there for 2.4 periods at 160x96, and for over 5 at 640x360. Nothing in the stream says when they are gone, and never resuming is worse, so that stays open as `known_issue_x265_intra_refresh_leaves_remains_of_a_loss`.

A model that tried to fix the loss of 16 packets in H.265 found a second case: such a loss can take whole pictures, and the later ones were sent with a missing reference. ffmpeg logs that, and it now counts as damage once the decoder has had a keyframe.
Before one it is normal, at the start of an intra refresh. A model that tested this froze a stream with intra refresh for good, since no keyframe follows. The first fix ended such damage after 250 pictures, x265's default keyframe interval.
A model that tested it found that a stream with a longer interval then sent damaged pictures until its keyframe. ffmpeg's log is the same for both kinds of stream, so the demultiplexer now finds the starts of a refresh, and without a keyframe the damage ends only after two of them and 250 pictures.

**Wrong guess: the recovery point SEI message alone.** It is optional, and x265 3.5 writes none with `intra-refresh=1`. It only repeats its parameter sets. A start is therefore a picture that is no keyframe and has that message, x265's option text, or parameter sets that the previous picture lacked.
The last condition fixed a second case: with parameter sets in every picture (`dump_extra=freq=all`), pictures resumed one picture after any loss. An encoder that repeats them at intervals between keyframes still looks like one with intra refresh.
Cost: with a refresh period over 125 pictures the picture stays for up to two periods.

A model that tested this froze two kinds of stream whose refresh has no mark. x265 repeats nothing in MP4, or in a stream copied from it, but names the option in its first picture, which ffmpeg logs: 250 pictures then suffice (`x265_with_an_unmarked_intra_refresh_resumes_after_a_lost_picture`).
A stream with parameter sets in every picture and no such text has the same headers with and without intra refresh, until a keyframe. It starts after 500 pictures, which is wrong if its keyframes are further apart (`known_issue_h265_with_parameter_sets_in_every_picture_awaits_a_keyframe_for_only_500`).
A stream with neither a mark nor that text stays until a keyframe.

**Failed attempt at the gray remains: two decoders.** One would start a refresh after the other, and pictures would be hidden until both agree. The table has the largest luma difference after 1, 5, 10 and 20 refreshes, with x265 3.5 (`ultrafast`, 500 kbit/s) and ffmpeg 5.1.

| Content, pictures in a refresh | From the undamaged stream | Between the two decoders |
|---|---|---|
| Flat 160x96, 10 | 59, 0, 0, 0 | 70, 0, 0, 0 |
| `smptebars` 640x360, 25 | 123, 26, 0, 0 | 130, 24, 1, 0 |
| `testsrc2` 640x360, 25 | 224, 65, 14, 10 | 147, 50, 16, 10 |
| `testsrc` 1280x720, 25 | 229, 185, 171, 131 | 130, 119, 67, 28 |

With motion, x265's pictures had not recovered after 20 refreshes, and the decoders never agreed. That rule, or any longer fixed wait, would freeze a camera until its encoder restarts or still show the remains, so nothing was changed.

A hole inside one picture stays open. ffmpeg 5.1 reported 0 of 30 holes of 16 packets at random offsets in a slice, with its defaults and with every flag of `-err_detect`. Its decoder checks neither that a slice's data ends with its last block nor that the slices cover the picture, and it has no other software decoder for H.265.

## Tests

In `crates/lectern-ingest/tests/sources`: `lost_duplicated_reordered_and_delayed_datagrams_yield_only_whole_reference_chains` (600 seeded runs in virtual time, at 0.2 to 30 pictures a second), `duplicates_and_delays_cost_no_picture`, `h265_with_intra_refresh_resumes_one_refresh_after_a_loss`, `h265_picture_that_refers_to_a_picture_of_16_lost_packets_is_withheld`, `h265_picture_over_250_after_a_lost_one_is_withheld`, `h265_with_intra_refresh_resumes_after_a_loss_that_only_the_decoder_notices`, `h265_with_parameter_sets_in_every_picture_waits_for_a_keyframe_after_a_loss` and `a_loss_is_named_and_the_picture_stays_until_a_keyframe`. In `tests/station`: `no_mixed_slide_is_sent_from_a_faulty_network`, and `no_mixed_picture_is_sent_from_a_faulty_network_at_any_picture_rate`, with four stations at 0.2 to 30 pictures a second.
Open: `known_issue_h265_picture_that_lacks_16_packets_is_delivered`, where neither the counter nor ffmpeg shows the loss.
