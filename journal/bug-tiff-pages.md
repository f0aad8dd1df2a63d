# A TIFF file lost its later pages, or was garbled

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Three pages gave one slide. With `FillOrder` 2, the text was wrong. Neither had a warning.

**Cause.** The decoder reads only the first directory, and ignores that tag.

**Fix.** Each directory that is no thumbnail or mask is a page, which is decoded from a copy whose header points to it. The bits of its strips are reversed if the tag asks for that.

**Test.** `every_page_is_a_slide` and `fill_order_is_applied`.

## Palette and JPEG-compressed files were refused

The same model saw that once, and another confirmed it. One such file refused its whole directory, with a message. The `image` crate knows neither a palette nor YCbCr.
The page is now labelled as gray or RGB for the decoder, and its samples are converted afterwards (`palette_and_jpeg_pages_have_their_colors`).

Smaller palettes, gray with transparency, YCbCr without JPEG and Group 3 are still refused, because each needs decoding code of its own (`known_issue_tiff_with_a_palette_of_4_bits_is_refused`).
