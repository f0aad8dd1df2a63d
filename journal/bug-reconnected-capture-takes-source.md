# A capture that reconnected undid a later choice

**Found by** a model that tested the fixes in a real browser.

**How it showed.** A laptop lost its connection. The hall's console opened slides, muted, or released the floor. When the laptop returned, its desktop and its microphone were on air again with no click.

**Cause.** The close code 4001 reaches only a connected client, and the station took every new connection for a user's choice. A request for the room's input also sent whatever capture was connected.

**Fix.** A later connection says that it resumes a capture. The station refuses it if that medium was replaced or switched off since, or if a user released the floor or made a new request. An expired lease and a shutdown are no such choice. A page that requests the floor with the station's input or deck ends another browser's capture first. A page that repeats its request ends other captures of its media too.

**After a restart.** The record was only in memory, and a model that tested the fix brought a replaced desktop back that way. The laptop's page also repeated a request that the hall had released.
The station now stores the refused captures and the request as users left it, with a revision. A page applies that request if it is newer than the last one that it saw.
A model that tested this found three more cases. A release that another request followed, and a mute or a release after the restart, were undone: the record now dates the newest release and each medium's removal. An End seminar that the page missed now stops its return too.
An old disk outranked a process that had run without it: revisions now follow the wall clock.
It also dates [a hand-over, a page turn and a change of the description](bug-late-console-undoes-hand-over.md).
The write does not delay a mute, so a crash within it, or a failed state disk, still forgets the choice: `known_issue_replaced_capture_resumes_after_a_restart_without_the_state_directory`. A station without its disk cannot tell that capture from one that nobody touched, which must resume.

**Rejected.** Storing the captures that may resume: a crash before the write, or a full disk, would stop a share that nobody had touched. A decision in the page: it cannot see a mute that came and went while it was disconnected. A refusal before the upgrade: a browser hides the status, and retries. A refusal without a confirmation of the accepted case: the page adds its source as soon as the socket opens, which would send the room's microphone.

**Test.** `tests/browser/two-browsers.test.js`, of which "do not return after a restart if the hall replaced and muted them before it" and "do not request the floor again after a restart if it was released before it" failed without the file, and the unit tests of `CaptureClaims`.
