# A copied memory repeats nonces (open)

**Found by** a model that reviewed the argument for resumption.

**How it showed.** By reasoning, and in virtual time: two stations that resume one checkpoint send different packets under one nonce.

**Cause.** The nonce is the packet's kind and sequence number, and a copy of the memory copies the counters.

**Fix.** None yet. The threat model now names it. A running holder's copy cannot know that it is one, so a fix needs a cipher that tolerates repeated nonces, such as AES-GCM-SIV, and with it a new on-air format that 0.4.0 cannot read. That was not attempted.

**Test.** `known_issue_copies_of_one_checkpoint_repeat_a_nonce`, which is expected to fail.
