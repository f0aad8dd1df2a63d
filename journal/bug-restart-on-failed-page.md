# A restart at a damaged page sent no screen

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Stations that started later got no picture until the next turn.

**Cause.** The page that stood in for the damaged one was not saved.

**Fix.** The saved position has it. A placeholder alone, which was tried first, left new stations with another picture than the others.

**Test.** `restart_at_a_page_that_fails_shows_the_page_that_was_on_air`.
