# A deletion erased the title of a lecturer who returned after a release

**Found by.** A model that read the code. A test in virtual time confirmed it.

**How it showed.** A lecturer handed over and switched off. The successor deleted the title and released the floor. The lecturer presented again within 45 s, and no station showed its title.

**Cause.** A release clears a title, but not a deletion. The campuses took the lecturer's description for the replaced title, and returned the deletion.

**Fix.** After a release, a deletion refuses only an inherited title. Forgetting it altogether would let a successor that missed it bring the title back.

**Tests.** `deletion_before_a_release_does_not_erase_a_returning_lecturer_s_own_title` failed before. `deleted_title_does_not_return_from_a_successor_after_a_release` checks the other case.

**Limit.** A campus that heard the deletion and missed the release still returns the deletion, as it must if the successor crashed.
