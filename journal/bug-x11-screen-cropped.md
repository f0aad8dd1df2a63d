# An X11 screen stayed cropped after the display grew

## How it showed

A model that tested release 0.4.0 found it. After a change from 1024x768 to 1920x1080, only the top left part was sent.

## Cause

ffmpeg's `x11grab` fixes its area when it opens, and fails only if the display shrinks.

## Fix

A short ffmpeg process measures the display before the decoder starts, and every 1.5 s after that. The decoder is restarted when the size differs. The capture starts later by one start of ffmpeg.

## Tests

`a_display_that_grows_is_captured_whole` in `crates/lectern-ingest`.
