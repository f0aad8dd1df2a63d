# A late console ended a new capture, or ignored Stay off air

**Found by** a model that tested the fix of [captures that reconnect](bug-reconnected-capture-takes-source.md).

**How it showed.** After a restart, the hall's console was back before a laptop that had been on air. If the hall started its own microphone, the laptop's return put the room's in its place. If the hall chose Stay off air, the laptop went on air. A laptop also failed to return if the station started from an old disk that held the end of an earlier seminar.

**Cause.** A page ends other captures of its media, since a station without its disk lets a replaced one resume, and it could not tell a new capture from that. A release without a request changed nothing, so it was not recorded. The page took any ended seminar for an end that it had missed.

**Fix.** The record gives a revision to the start of each capture and to every release by a user. A page leaves alone a connected capture that started above the revision that it saw. It believes an end only from a disk that has every choice that the page saw.

**Still open.** A console returns after [an end that nobody announces any more](bug-console-reopens-ended-seminar.md).

**Test.** In `tests/browser/two-browsers.test.js`: "do not put the room's microphone in place of one that the hall started after the restart", "do not request the floor again if a user chose to stay off air after the restart" and "return to a station whose old disk holds the end of an earlier seminar".

The laptop also added its slides to the hall's new request, because it could not tell that from the repetition by another owner of its own. A console repeats with `add`, so the station now records a console's request without `add` as a release of the earlier one.
A request without a `client_id` may be a script's repetition, so a page still completes it. The test is "add nothing to a request that the hall's user made after the restart".
