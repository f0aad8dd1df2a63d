# One transparent image went on air black, with its erased pixels

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** `--screen-input slide.png` showed a box that had been erased, and no text.

**Cause.** Every file but a PDF was a clip, and the conversion for ffmpeg drops alpha.

**Fix.** A still image with an alpha channel or several pages opens as a deck. The first version opened every still image so, and a tester found that a TIFF file with a palette then kept the station from starting. Animations, and images that only ffmpeg decodes, remain clips, and ffmpeg now composites them over white.

**Test.** `path_of_one_transparent_image_opens_as_a_deck` and `a_transparent_image_is_shown_over_white`.
