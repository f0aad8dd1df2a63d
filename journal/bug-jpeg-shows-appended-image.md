# A single JPEG file showed its appended preview

**Found by** a model that tested the fixes from outside.

**How it showed.** `--screen-input photo.jpg` put a phone's gray gain map on air in place of the photo. A single PNG file lost its EXIF rotation.

**Cause.** An opaque single image was a clip. ffmpeg plays each JPEG image of a file as a frame, and a clip's last picture stays.

**Fix.** A JPEG file and an image with a rotation open as a deck, if the deck's decoder reads their header.

**Test.** `path_of_a_jpeg_with_an_appended_preview_or_of_a_rotated_image_opens_as_a_deck`.
