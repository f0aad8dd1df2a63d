# Chairing and polls

## Problem

Tried as a class would use it, the presenter could only dismiss questions. A double click dismissed two for good, a campus whose encoder
had stopped kept its slot for eight minutes, and four speakers silenced all questions with no sign of it. There is no server, so the
presenter's decisions and a poll's tally must be soft state like everything else.

The rejected options below were reasoned through, not built.

## Counting each answer once

A station stores nothing, and names need not be unique.

| Identity of an answer | Result |
|---|---|
| A random ID for each process | A station that restarts and answers again counts twice. |
| The name | Two stations with one name count once, and overwrite each other for ever. |
| A file on the station's disk | Cloned images share it, and a replaced host loses it. |
| The name, and a conflict after an acknowledgement means a second station | Wrong after two restarts: a relay can restore the station's own earlier answer after a new presenter acknowledged the later one. |
| **The name. A replacement names the process that it replaces, and a process that finds itself named moves to a key of its own** | Chosen. A dead process never names a later one, so a restart is never taken for a second station. |

What remains cannot be decided from the air: a stopped station and a running one with its name look like a restart.

| Who keeps the tally | Result |
|---|---|
| The presenter alone, acknowledging with a bitmap or a Bloom filter | 1 to 2 kB for 1,000 stations, but every hand-over makes all of them transmit again, and loses those that have left. |
| Every station, from the answers that it overhears | Each copy misses its own 5%, and nothing repairs it. |
| **The presenter announces the whole map** | Chosen. About 24 bytes an answer. It is the acknowledgement, a hand-over needs no transmission, and a restarted station sees its earlier answer. |

24 kB in the cold cycle, with its two transfers, would take 4.4 s of the whole rate and break the 3 s limit of a short description. So the
answers and the replies reserve nothing and use what is left. In `thousand_answers_in_submission_bodies_are_acknowledged_within_the_budget`, 1,000 answers
arrive in 5 s at 5% loss. All 1,000 stations have their acknowledgement 6 s later, and no second exceeds 118 kbit.

## Undo

| Option | Result |
|---|---|
| Delay each dismissal by 10 s | Every campus sees a stale queue, and scripts that dismiss would change behavior. |
| Remove the ID from the dismissed list | Any holder that saw the dismissal relays it, and removes the question again. |
| A new random ID | The asker shows its question as closed while it is in the queue. |
| **The old ID plus 2⁴⁸** | Chosen. The asker recognizes it, and the format is unchanged. |

## Is a console there?

An open WebSocket proves only that a tab exists. A lecturer who shares a window has the console hidden, and would be muted without
having seen anything. So the page confirms twice a second that the countdown is visible, and the station counts only confirmed time.
The checker judges the same confirmations from the runner's log. The cost is that a speaker with a hidden tab is never made to comply;
the presenter is told instead.

## The end of a seminar

The first plan had listeners dismiss their copy of the queue for as long as they saw the flag. After a fade, a station can decode the
next seminar's queue before its next summary. It would then have dismissed live questions, and relayed that. Listeners now act only when
the flag appears.
