# A late console undid a hand-over, a page turn or a discarded description

**Found by** a model that tested the fix of [captures that reconnect](bug-reconnected-capture-takes-source.md).

**How it showed.** A presenting laptop lost its connection. Another client gave up the presenter role, turned from page 1 to 7, or discarded the description, and the station restarted. The laptop then took the role again, turned back to page 1, or saved the old description.

**Cause.** A page repeats what it last saw, because a restarted station may have lost it. The stored choices covered only the sources, so the page could not tell a lost write from a change that it had missed.

**Fix.** The record gives each of the three a revision. A page leaves alone what changed above the revision that it saw. A discarded description makes the station write the record even if no console has requested the floor.

**Cost.** A station that keeps the record writes it at each page turn too, after the turn is sent. A page that missed a hand-over which the other campus never answered returns without the role. Without its state disk, a station still forgets these choices.

**Rejected.** Trusting the disk over the page: a crash before the write, or a full disk, would lose the slide that the lecturer shows. A flag for a discarded description: an old disk would then outrank a description that a process without that disk had been given.

**Test.** In `tests/browser/two-browsers.test.js`: "return without a role that was given up before a restart", "return without turning back a page that was turned before a restart" and "return without a description that was discarded before a restart".
