# A late console ended a new capture, or ignored Stay off air

**Found by** a model that tested the fix of [captures that reconnect](bug-reconnected-capture-takes-source.md).

**How it showed.** After a restart, the hall's console was back before a laptop that had been on air. If the hall started its own microphone, the laptop's return put the room's in its place. If the hall chose Stay off air, the laptop went on air. A laptop also failed to return if the station started from an old disk that held the end of an earlier seminar.

**Cause.** A page ends other captures of its media, since a station without its disk lets a replaced one resume, and it could not tell a new capture from that. A release without a request changed nothing, so it was not recorded. The page took any ended seminar for an end that it had missed.

**Fix.** The record gives a revision to the start of each capture and to every release by a user. A page leaves alone a connected capture that started above the revision that it saw. It believes an end only from a disk that has every choice that the page saw.

**Still open.** If another campus ends the seminar and releases the floor while this station is down, the console goes on air and starts another. The restarted station hears a silent channel, exactly as if nobody had spoken since its crash, and then it must return. `tests/browser/sources.test.js` has a "known issue" test.

**Test.** In `tests/browser/two-browsers.test.js`: "do not put the room's microphone in place of one that the hall started after the restart", "do not request the floor again if a user chose to stay off air after the restart" and "return to a station whose old disk holds the end of an earlier seminar".

The laptop still adds its slides to the hall's request if nobody replaced or switched off the screen. It cannot tell that request from the repetition by another owner of its own, whose sources it must complete.
