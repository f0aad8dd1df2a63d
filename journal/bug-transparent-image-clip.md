# An image that was played as a clip showed its transparent pixels

## How it showed

A model found it while fixing single images. An animated PNG, or a gray TIFF file with alpha, is played by ffmpeg and not as a deck. Its transparent pixels were shown in their own color.

## Cause

The conversion to 4:2:0 drops the alpha channel.

## Fix

When a file's pictures turn out to have an alpha channel, its decoder is started again before the first one, and composites over white. Other files do not pay for that. Choosing by the file's signature came first, and missed films such as ProRes 4444.

ffmpeg's own VP8 and VP9 decoders ignore WebM's alpha channel. A stream that is listed with `alpha_mode` is decoded again with libvpx. A model that tested this found that a second stream's tag chose the first one's decoder (`a_transparent_second_picture_stream_has_no_effect`).

## Tests

`a_transparent_image_is_shown_over_white` in `crates/lectern-ingest`, and `a_single_image_that_a_deck_cannot_read_is_played_as_a_clip` in `tests/station`.
