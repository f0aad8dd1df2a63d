# An image directory on a slow disk was refused

**Found by** a model that tested a fix on real stations.

**How it showed.** `PUT /api/screen` failed after 60 s for 100 photos (205 MB) on a disk of 3 MB/s. They had opened in 14.5 s before.

**Cause.** All images were copied into memory within the timeout of the command.

**Fix.** The copy is given up after 5 s, and the images are then read from their disk, as those of a directory over 256 MiB are.

**Test.** `images_stay_on_their_disk_after_the_deadline`.

**Cost.** Such a deck opens about 5 s later than without the copy, and a page that is not prepared waits if its disk stalls.
