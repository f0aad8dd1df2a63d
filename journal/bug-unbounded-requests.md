# Abandoned requests piled up memory and threads, or blocked the console

**Found by** a model that read every route for a bound, and wrote a test that repeats and abandons each.

**How it showed.** Incomplete JSON bodies kept 512 KiB each, for up to 3,000 connections. Uploads and sent videos had no limit, and a form without its boundary was buffered whole.
On a stalled disk, each abandoned download or upload kept a thread, and closing a running download blocked the console's only thread, so a mute got no answer.

**Cause.** A permit ended with its request's future, and not with the blocking work that the request had started. Several kinds of work had no permit.

**Fix.** Large bodies, uploads, the reads of downloads, the checks of local users and the tasks of a stalled disk each have a bound, which lasts until the work ends. A download's file is closed on a reader's thread.
The first version wrapped the file only after its opening had been awaited. The test then hung in 2 of 9 runs, when a client left between the two.
A second tester showed that two abandoned downloads from a stalled files disk then blocked the videos of another disk, so each disk has its own readers.

Cost: the 21st simultaneous upload, and the 33rd simultaneous body of over 8 KiB, get 503.

**Test.** The two tests of `tests/station/request_limits.rs`, and `tasks_that_have_timed_out_occupy_a_bounded_number_of_threads`.
