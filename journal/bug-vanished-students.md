# Students who left the Wi-Fi kept their connections

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After a few seminars that ended on a still slide, the classroom refused every student.

**Cause.** The kernel times out only unacknowledged data, and a still screen sends none.

**Fix.** Every connection of both listeners has a TCP keepalive, so one that answers nothing ends after 10 s. A JSON body that never ends was the same mistake, and now gets `408` after 30 s.

**Test.** `idle_connection_ends_once_its_client_has_left_the_network` and `body_that_never_ends_is_refused`.
