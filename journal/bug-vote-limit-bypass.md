# Two addresses could cast any number of votes

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** Casting each vote from one address and repeating it from another gave 1,000 votes, against a limit of 64.

**Cause.** A repeated vote moved to the new address, which freed the first one's allowance.

**Fix.** A vote stays with the address that cast it.

**Test.** `vote_that_is_repeated_from_a_second_address_still_counts_against_the_first`.
