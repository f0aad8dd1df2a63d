# Six downloads kept a student from voting

**Found by** a model that tested 0.4.0 in a browser.

**How it showed.** With six downloads running during a seminar, a vote ended in "The station is not responding".

**Cause.** A browser opens six HTTP/1.1 connections to a host, and downloads at the shared rate held them all.

**Fix.** A student's browser gets four downloads at once, and a fifth is refused with 429. HTTP/2 would avoid the limit, but not on the plain HTTP that the classroom also serves.

**Test.** `student_cannot_fill_all_connections_of_a_browser_with_downloads`.
