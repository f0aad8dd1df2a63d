# Transcoded scrolling text had under 28 dB

## How it showed

A model that tested release 0.4.0 found it. Text that scrolled by 40 pixels a frame had 23.8 dB in the H.264 output.

## Cause

The quantizer followed only the rate buffer, up to 44, and OpenH264's camera mode does not find the scroll.

## Fix

The quantizer is at most 32. While the buffer is full, a picture is skipped if a later one arrives before there is room. A screen whose delta frames are still large at that quantizer switches to OpenH264's screen mode.

| 1920x1080 text, quantizer 32, nine delta frames | Size, kB | Luma PSNR, dB |
|---|---|---|
| Camera mode | 164 to 237 | 34 |
| Screen mode | 6 to 12 | 34 to 35 |

The limit and skipping alone left 16 pictures in 8 s, which is why the mode switches. With both, the rate admits 200 of 218 recorded pictures of that scroll, in virtual time.

## Tests

`transcoded_noise_keeps_28_db_and_the_rate_leaves_pictures_out_instead` in `crates/lectern-codec`.
