# A damaged image in a PDF had no warning

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A truncated JPEG image, or a compressed one with wrong bytes, was drawn in part or in wrong colors.

**Cause.** poppler checks no checksum and reports neither.

**Fix.** The renderer checks the checksum or the end marker of each image and mask that a page draws, also inside forms.

**Still open.** A check of inline images was dropped, because the test's intact one had a warning with it. Images of patterns and annotations are not checked, and poppler's own faults, which `pdf-renderer.md` lists, have no warning.

**Test.** `damaged_image_has_a_warning` and `damaged_image_inside_a_form_or_as_a_mask_has_a_warning`. Open: `known_issue_damaged_image_of_a_pattern_has_no_warning`.
