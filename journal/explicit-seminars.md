# Explicit seminars

**Problem.** Each station guessed from timers and wall clocks whether a seminar had ended, and hid entries that it might have to show again.
Every kind of entry had its own rules of order, return and expiry. A search of 20,000 series failed 88, and most bug fixes of the state added another rule.

**Design.** A seminar has a random ID, its state is one join-semilattice, and only a user ends it. [The protocol page](../docs/protocol-seminars.md) has the rules.

| Order of writes | Result |
|---|---|
| Wall clocks, as before | A skew orders two polls wrongly. |
| A plain Lamport clock | A presenter that missed ten writes of its predecessor loses to them, although it wrote later. That is the usual case after a crash. |
| Version vectors | They detect the conflict and still need a rule for it, and they grow with the presenters. |
| A Lamport clock that also counts milliseconds | Chosen. Only a reboot makes it lag, and "exclusive" writes cover that while the presenter stays on air. |

| A presenter that knows no seminar | Result |
|---|---|
| Starts one at once | A lost disk would end the running seminar everywhere. |
| Waits for offers before it accepts anything | The first seminar of each day would refuse a title or a poll for 8 s. |
| Presents a draft, whose entries move if an offer comes | Chosen. The same move repairs a missed end and a disk that is read late. |

| A station's ID | Result |
|---|---|
| Random and stored | A lost disk counts the station twice, and a cloned disk counts two stations once. |
| A hash of its name, and of its process after a conflict | Chosen. Only a namesake that also loses its disk counts twice. Low values are reserved for the index of a roster. |

The carousel's updates and hints stay. Snapshots with deltas would be shorter code, but the limit of `state_sync` for a changing queue of 150 questions was proved for the updates.
That is the main reason why `lectern-state` shrank by only about 400 lines. The converter of old files takes another 380.

**Wrong guesses.**

- An offer first carried the time of the last *speaker*. A new presenter speaks before it has the role, so every campus that had missed the release offered the old seminar as news, and 1.3% of the series continued one that had timed out.
  It now carries that time only if its sender heard the release.
- A speaker counted its own packets as a sign that the seminar ran. With both links cut, that kept a seminar alive which everyone else had left. Only echoes count.
- Files of release 0.4.0 first got an ID from their checksum, so two campuses of one seminar disagreed. All of them now get the same ID.
- A presenter that had missed the end first moved everything that it had written. That included an undo of, or a reply to, a question of the ended seminar.
