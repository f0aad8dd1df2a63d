# A damaged image in a PDF had no warning

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A truncated JPEG image, or a compressed one with wrong bytes, was drawn in part or in wrong colors.

**Cause.** poppler checks no checksum and reports neither.

**Fix.** The renderer checks the checksum or the end marker of each image and mask that a page draws, also inline, and inside forms, tiling patterns, soft masks and visible annotations. Missing fonts are now also found inside patterns and soft masks.

**Still open.** poppler's own faults, which `pdf-renderer.md` lists, have no warning. Only a second renderer could show them, and that file says why none is used.
Of 23 generated pages, a model found 9 on which poppler 22.12 and the PDFium of pypdfium2 5.16 differ, none with a message. One of each kind is a test:
`known_issue_inverted_soft_mask_hides_what_is_outside_its_box`, `known_issue_jbig2_region_with_the_and_operator_is_not_drawn` and `known_issue_type_3_glyph_without_a_bounding_box_is_clipped`.

**Test.** The four `damaged_image_...` tests in `crates/lectern-deck/tests/appearance.rs`.
