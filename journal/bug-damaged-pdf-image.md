# A damaged image in a PDF had no warning

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A truncated JPEG image, or a compressed one with wrong bytes, was drawn in part or in wrong colors.

**Cause.** poppler checks no checksum and reports neither.

**Fix.** The renderer checks the checksum or the end marker of each image and mask that a page draws, also inline, and inside forms, tiling patterns, soft masks and visible annotations. Missing fonts are now also found inside patterns and soft masks.

**Still open.** poppler's own faults, which `pdf-renderer.md` lists, have no warning. Only a second renderer could show them.

**Test.** The four `damaged_image_...` tests in `crates/lectern-deck/tests/appearance.rs`.
