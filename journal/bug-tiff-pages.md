# A TIFF file lost its later pages, or was garbled

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Three pages gave one slide. With `FillOrder` 2, the text was wrong. Neither had a warning.

**Cause.** The decoder reads only the first directory, and ignores that tag.

**Fix.** Each directory that is no thumbnail or mask is a page, which is decoded from a copy whose header points to it. The bits of its strips are reversed if the tag asks for that.

**Test.** `every_page_is_a_slide` and `fill_order_is_applied`.
