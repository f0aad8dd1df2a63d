# Go on air again showed another upload of the same name

**Found by** a model that read the console's code while it tested the fixes.

**How it showed.** After a request had ended, someone else uploaded as many images. Go on air again in the first console broadcast those.

**Cause.** The page told decks apart by their names, since a deck's `id` changes with a restart, and every upload of three images is named "3 images".

**Fix.** An upload has an `upload_id`, which is the random name of its directory, and the page compares that too.

**Test.** "does not go on air again with another upload of the same name" in `tests/browser/sources.test.js`.
