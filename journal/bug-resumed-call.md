# A resumed presenter dropped its call

A model that wrote none of the code found this on real stations of 0.4.0.

**How it showed.** After a crash and a resumption, the called campus lost its precedence.

**Cause.** Neither the checkpoint nor the disk held the call or the requests to speakers.

**Fix.** The checkpoint holds both. A request outlasts the moment in which the new process has not yet heard its speaker, whose countdown may start again. The checker follows a call through a resumption.

**Tests.** `resumed_presenter_keeps_its_call_and_its_request` failed before the fix.
