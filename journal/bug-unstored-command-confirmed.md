# A command was confirmed as stored on a failed disk

**Found by** a model that read the manual against the code.

**How it showed.** With a full or stalled disk, a question, an answer or a vote got the same `200` as a stored one.

**Cause.** The handlers waited for the end of the write, and ignored its result.

**Fix.** Such a command's response has `"is_stored": false`, and both pages show a notice. An error status was rejected, because the command has taken effect and a client would repeat it. The status 202 was tried, and broke clients that expect the documented 200. The statuses `counted` and `queued` still follow the presenter's acknowledgement while a disk fails, beside the problem `state_directory`.

**Test.** `command_that_the_disk_did_not_store_is_not_confirmed_as_stored` fails on 0.4.0, and `tests/browser/unconfirmed.test.js` covers the page.
