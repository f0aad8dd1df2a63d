# A student's cookie expired during a seminar

**Found by** a model that tested 0.4.0 in a browser.

**How it showed.** 24 hours after a student's first visit, the page lost their questions, and they could vote a second time.

**Cause.** The cookie was set once and never renewed.

**Fix.** Every response renews it.

**Test.** `student_cookie_is_renewed_while_it_is_used`.
