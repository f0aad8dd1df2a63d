# A presenter that resumed after End seminar lost an inherited title

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** The presenter showed no title after its restart, and the campuses kept theirs.

**Cause.** An ended seminar loses its title when the channel is idle, and a new process has heard no slot yet.

**Fix.** A process with the checkpoint of a presenter waits 10 s, or until it names a presenter.

**Test.** `presenter_that_resumes_after_the_end_keeps_an_inherited_title` failed before.
