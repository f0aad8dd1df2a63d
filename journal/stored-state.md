# Never losing a confirmed entry

## Problem

In 0.3.0 a counted answer lived only in the memory of running stations, and only its author sent it again. Seven ordinary sequences lost
one, the simplest being a reboot of the presenter's computer: the release at SIGTERM looked like a user's, and 45 s later every station
dismissed everything. The checker judged each process alone, so it passed all of them.

The rejected options below were reasoned through, not built, unless they have figures.

## What waits for the disk

| Option | Result |
|---|---|
| Write in the background and confirm at once | A power cut within the write loses a confirmed entry. |
| An append-only log of changes | Smaller writes, but it needs replay and compaction. A poll of 1,000 answers is only 24 kB. |
| **Snapshots, and the presenter announces the last stored one** | Chosen. The acknowledgement is the announced state, so one gate covers the air and the console. |

A new presenter announces at once what it inherited. Otherwise its first summary would say that it has no queue, and every station
would return the whole of it.

The file uses the on-air encodings, so the parser that limits a packet also limits what a disk can put on air.

## Which of two polls is newer

| Option | Result |
|---|---|
| The previous poll's ID, as in 0.3.0 | Orders only neighbours. A campus with poll 1 replaced poll 3. |
| A counter | A presenter with an empty disk starts from 1, and every campus would refuse its new poll. |
| The wall clock | The fault model allows any offset. |
| A list of superseded IDs | A station that joined in poll 3 has never heard of poll 1. |
| **The larger of the clock and a counter, and a flag on a poll that the presenter has just opened** | Chosen. The flag makes a new poll win at any clock. The clock covers the case in which the flag is gone after a second fault. |

## An inferred end is provisional

Marking the shutdown's release fixed the reboot, but not the kind of fault. A campus that heard a real release and was then cut off for 45 s
also ended the seminar, and later relayed its dismissals to the successor whom it had missed. So a timer now only sets the entries aside,
and the next presenter's state decides.

We first wanted the opposite default, in which every release ends the seminar unless its mark is heard. A station that learns of a release
from another holder's table never sees the mark. It now needs evidence of a user's release, which other holders repeat.

A seminar ID with a count of presenters would order more cases, at 12 bytes in every summary. It cannot help the common one, in which the
next presenter has just been switched on and knows no ID, so it was left out.

## Who returns entries

All stations notice a loss at once. With a uniform backoff of 4 s and 1.5 s until the first entries are announced, 37% of them would
transmit the same questions. With a density that grows a thousandfold over 6 s, about 6 of 1,000 do, and a lone station waits 5 s.

## What the search found

Random scenarios without media, with own, old and cloned disks:

| Runs | Failures | Cause |
|--:|--:|---|
| 3,000 | 30 | A presenter with a cut downlink showed its own pointer while naming no presenter. That was a change for its console, which now has a field of its own. |
| | 6 | The checker missed that a withdrawal also holds after an undo. |
| | 1 | The checker lost track of a disk that was copied through a station of another name. |
| 4,000 | 1 | Two stations that both believed they were presenting opened a poll at the same instant. Nothing orders those. |
| 56,000 | 4 | The presenter hid its queue at the end command, while the air still carried the last stored state. |
| | 2 | **Clear all** removed a question that was being stored, which its user had never seen. |
| | 2 | The checker misdated a removal. |
| Other searches | 1 | A presenter's dismissal of its own question counted as a withdrawal, so its old disk cancelled a later undo. |

With 150 stations that all returned questions, one seemed late in 3 of 24 seeds. We guessed that it shared a body with orphans and lost its
repeated turn. Separate bodies alone changed nothing: the checker took any body that was too long for the log for the sender's own question.
With both changes, none failed.

The first version of the checker let a witness transmit for the rest of a run, because a dead presenter's outage never ends. Only the test that
adds a forbidden packet showed that.
