# A foreign cookie hid the token

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** With another cookie of the host such as `campus=Liège`, a valid token got 401.

**Cause.** The whole `Cookie` header was dropped if it was not ASCII.

**Fix.** Each cookie is decoded alone.

**Test.** `token_is_accepted_as_a_header_or_as_the_cookie_that_a_link_sets`.
