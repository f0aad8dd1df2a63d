# A restart ended a file's repeat, and left a station at 99.97%

**Cause.** The sender's copy had no name, so that nothing remained after a crash. That included the transfer.

**Fix.** The copy has a name, and the progress is stored. Keeping the nonce alone would have sent the same symbols again, since it also selected them, and a new nonce would
have brought back a file that a receiver's user had removed. So the first symbol ID is now drawn separately. A cancellation waits for the disk, or a crash would undo it.

**Tests.** `tests/station/files/restarts.rs`.
