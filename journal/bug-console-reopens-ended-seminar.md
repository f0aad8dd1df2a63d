# A restart after End seminar started another seminar

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** The open console requested the floor and the role again.

**Cause.** Its saved request did not know of the end.

**Fix.** After the end the page waits for Go on air again, which does not take the role.

**Test.** "does not reopen an ended seminar after a restart" in `tests/browser/sources.test.js`.

## A guest's page still returned

**Found by** a model that read the first fix. It repeated in Chromium.

**How it showed.** A speaker that was not the presenter stayed on air after End seminar. Its station restarted, and its microphone went on air without a click. A station that was down at the end could do so too, although the presenter still announced the end.

**Cause.** Only a presenter's saved request recorded the end. The page also decided from the first state, which can precede the first summary that the station hears.

**Fix.** A saved request records whether it was seen before the end. Such a request is not repeated, and one that a user made after the end is. A page withdraws a request that it has repeated by itself if the station hears of the end before it has won a slot.

That includes an end by a presenter whose whole turn the station missed. Such a presenter says so for as long as it keeps its slot, and in the repetitions of its release, but the station cannot match that with its seminar. The state's `ending_grants` now reports it, and a page withdraws for a grant that it had never seen there, unless its station has kept the role.

**What failed.** The first version reported one grant, and the page remembered only the last value. A model showed that the end of an earlier seminar then cancelled a presenter's return, after an outage or beside two such guests.

**Test.** "a guest's page repeats after a restart only a request from after the end" in `tests/browser/seminar-end.test.js`, and "stays off air after a restart if another campus has ended the seminar and given up the role" in `tests/browser/sources.test.js`.

## A request from after the end survived only one restart

**Found by** a model that tested the fix above in Chromium. It was a regression of that fix.

**How it showed.** A guest requested the floor after End seminar. Its station restarted without a downlink for 2 s, and the page returned on air. After a second restart it stayed off air.

**Cause.** A restarted station shows no end until it has the presenter's summary. The page took that state for a running seminar, and the old end for a new one.

**Fix.** A request that follows an end counts as part of a running seminar only once the station has a presenter's summary without an end, or requests the role itself.

**Test.** "a guest's page repeats after a restart only a request from after the end" in `tests/browser/seminar-end.test.js`.

## Still open: an end that nobody announces any more

| One run | The other |
|---|---|
| The presenter's station crashes. Another campus takes the role, ends the seminar and releases the floor. The station returns after 30 s. | The presenter's station crashes. Another campus takes the role and releases the floor, or nobody speaks. The station returns after 30 s. |

The station has the same disk in both, receives no packet after its start, and its page has seen the same states. The page must stay off air in the first run, and must return in the second, as every release has promised. We kept the return, and `docs/seminar.md` states the exception.

| Attempt | Why it fails |
|---|---|
| Wait until the station has listened. | It hears nothing, however long it waits. This helps only until the other campus's release has been repeated, which the withdrawal above covers without a delay. |
| Return only if nobody else was on air before the crash. | Any listener can take the role afterwards, and a lecturer whose guest has left would stay off air. |
| Win the slot without sources, and add them if no campus objects. | A campus that heard the end takes the returning presenter for a new seminar, and sends no word of the end. That needs a new packet. |
| Let the campus repeat the end after its release. | A station transmits only in a slot, and only for its user. |

**Test.** The "known issue" test in `tests/browser/sources.test.js`.
