# Slides from GStreamer were mixtures of two

## How it showed

A model that tested release 0.4.0 found it. With `mpegtsmux alignment=7` at one picture a second, and no loss, 20 of 20 pictures at a listener had rows of two slides.

## Cause

The multiplexer keeps the last transport packets of a picture until the next one fills the datagram. The station took 250 ms of silence for the end of a picture, decoded it, and discarded the rest when it came.

## Fix

Silence no longer ends a picture. Its declared length does, or the next picture, or padding once the multiplexer has shown that it pads only there.

One picture in 184 has no padding, and a screen that sends only changes may never send the next. After 250 ms such a picture is *provisional*: a second ffmpeg decodes
from the last keyframe with `-threads 1 -err_detect explode -xerror`, and the picture is shown only if that succeeds. The stream's decoder never sees it.

The same run now has 0 wrong pictures of 19. A picture whose end is held back is shown one picture interval later. The first picture of a stream waits for the second, or for 50 ms and the second ffmpeg.

## What failed

- Deleting the timeout is sound, but leaves one slide in 184 unshown until the next change.
- ffmpeg 5.1 exited with 0 for an H.265 picture that lacked its last transport packet, so only H.264 and MPEG-1, -2 and -4 can be provisional without padding.

## Tests

In `crates/lectern-ingest/tests/sources`: `a_picture_waits_for_an_end_that_the_multiplexer_holds_back` and `a_whole_picture_without_padding_does_not_wait_for_the_next`.
