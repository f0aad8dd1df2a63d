# Focus labels covered each other

**Found by** a model that used 0.4.0.

**How it showed.** The labels of neighboring areas overlapped, and a long one was cut off, in the pages and in exported videos.

**Cause.** Each label chose its side from its own area alone, without knowing its size. libass does not break a long word.

**Fix.** Each label takes the position around its area that covers the least. The pages measure the text, and the export wraps it by estimated widths.

**Test.** `labels_are_whole_and_clear_of_each_other`, which renders them, and `interruptions.test.js` at three window sizes.
