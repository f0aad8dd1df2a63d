# An independent check of AV1, stored state and resumption

A model that wrote none of this code reviewed the changed tests and the checker, read the argument for resumption, and judged real processes with a client
of its own. It wrote the two fixes that are marked below. The [earlier check](independent-check-faults.md) covers the older features.

## Tests and the checker

The review read the changed and deleted lines of the fault tests and scenarios, and the checker's promises and truth, from 0cd40c2 to 6fb9396. Of the metrics and reports it read only parts.
No scenario was deleted, and no surviving one changed an event.

| Loosened in 0.3.0 | Now |
|---|---|
| No spacing of turns under jitter | Restored to 2 ms |
| A page delay margin of 15 ms | Restored to 10 ms |
| Collision shares of 0.25 and 0.45 | Restored to 0.2 and 0.4 |
| No test of a 70 ms stall in a classroom | Restored |
| Fewer seeds and model faults, and no `poll-1000` | Restored |
| Tests that required a failure | They allow one. Those of the limits also bound its promise and its time. |
| Two waits of 30 s for a muted microphone | Immediate checks |
| A holder ranked by its own report, and estimated send times | Both come from the bus's log. |
| No address randomization | The switch is gone. |
| No cameras on small hosts | Still so, but the notice is now visible. |
| Pinned seeds | Ranges, and for seed 1026 the scripted fades of `links/fade-at-echo-return` |

| Loosened since | Outcome |
|---|---|
| AV1 became the default at half the bit rate, so most fault tests no longer filled a slot. | The link, media, deck, file and arbitration scenarios run in both codecs, as does `faults-1000`. Other faults on real processes use H.264, and two also AV1. This exposed a stale H.264 screen in `cut-requesters-from-start`. |
| The limit of a reference chain rose from 312,500 to 375,000 bytes for all content (8633804). | Only scrolling, whose chains now last up to 2 s, has the higher one. |
| Any claim, even a lost one, let a suspended grant end in the model (27d2919). | Only a holder's packet that arrives does. |
| A test no longer checked an asker's `dismissed`. | Restored |
| A new test accepts 3 dB less chroma PSNR from AV1 for scrolled text. | It stays, as a missed target. |

The checker's new exemptions follow the changed promises: the chosen delay, placeholders, returned entries, and a resumed sender's outages. Four are narrow corrections: a late
receipt counts from its delivery, a paused file sender stays pending until it runs again, a station may hide a question whose removal its presenter missed, and a long
submission of returned entries does not count for a short own question. Random scenarios draw their codec, so the 300 fixed ones differ from those of 0.3.0.

On f83a757 three runs failed: that one, `fade-at-echo-return` in AV1 (a screen was stale 4 ms too long) and `question-rush` in AV1 (an access time of 3,649 ms). All three pass on 713c576.
We did not trace that to a fix, so other frame sizes may only have moved their losses.

## Real processes

A Python client ran stations across `lectern bus` in rain, in a network namespace, on a host with a load of 50 to 80. It logged its commands and each station's state every 200 ms, and
captured the uplink and the RTP outputs. Audio frames carried an index and a time. Pictures of 640x360 and pages carried a bar code with a checksum at both edges, which PyAV read. Each network ran
on 1845e2e, the last two with the first fix below, and again on 713c576.

| Network | Stations | Faults |
|---|---|---|
| Media | Nine: four speakers, a waiting rival and four recorders with RTP output. A speaker and a recorder ran 0.3.0. | The lecturer switched between a deck and a film, and was killed nine times, paused and cut off. A recorder was too, once each. Another changed its delay 18 times. |
| Votes | Seven, one of 0.3.0 | 52 rounds of answers and questions, each followed at once by a crash with an own, old, empty, damaged or cloned disk, a shutdown of up to 50 s, a crash of all, a hand-over, a takeover or a pause |
| Crash loop | 348 processes of one configuration, on a multicast downlink | 177 kills of the holder, kills during start-up, racing starts, a second process beside a running or stopped one, and copied directories |

| Promise | Record on 713c576 |
|---|---|
| The H.264 output and recordings have only whole pictures, in order, across changes of codec | None was torn, reordered or undecodable. At the undisturbed outputs the worst had 37.6 dB. |
| A page is under 2 s stale | The slowest of 19 turns took 0.8 s, also at 0.3.0. |
| Audio is in order, within the chosen delay | No frame was late or repeated. Frames that the sender mixed with a clip lose their marks, and were not judged. |
| Sound and camera stay in sync | At 400, 700, 1,000 and 5,000 ms their median ages differed by at most 16 ms. |
| A recording has late repair | It lacked 0 of 19,346 audio frames of two speakers, of which over 1% were lost live. A speaker of 0.3.0 sends none. |
| A restart within 5 s resumes | All nine kept the grant and the role. After the first, the title and the focus area were checked, and were there at 0.3.0 too. |
| 0.3.0 gets sound, decks and files | It did. It shows no AV1, so a film is a still picture. |
| A confirmed answer or question is never lost | Every tally and queue was right after each of the 17 rounds. |
| One process sends under a grant, and no nonce repeats | In both crash loops, 140 kills were resumed, with up to 17 processes in a grant. None overlapped. No nonce repeated in any network. |

A repeated packet and a spliced picture each failed their check. Not checked: power cuts, full or slow disks, browsers, the export, a storm, systemd's watchdog and full-size pictures.

| Finding | Outcome |
|---|---|
| **A resumed presenter never took another answer or question from a listener.** It had already named its own grant as the presenter, so it saw no change and started no scheduler. The tests entered everything before the crash. | Fixed by this check, in 98372f6 |
| A station that started during a stall of the bus played late audio. | [Fixed](playout-clock.md#a-first-packet-from-a-backlog) by this check |
| Audio timestamps stepped back by 170 ms when a clip ended beside an RTP microphone. | Fixed at the RTP output in 6f06b97. That of 0.3.0 still steps. |
| A presenter without its disk blanked the title everywhere. | Fixed. Under a new grant, that presenter's own console and stations of 0.3.0 still show none. |
| Both speakers had lost their disks, and a campus with an old one then returned two dismissed questions. Listeners that had seen the dismissal hid them. | It stays: their next submission removes them. |
| While a presenter with an old disk waits for the others' entries, stations briefly show its shorter queue, and 0.3.0 its old poll. | It stays. Nothing is lost. |

## The argument for resumption

We found no way to two senders or a repeated nonce, apart from the documented copy of a machine's memory.

| Case | Why it is safe in the code |
|---|---|
| An old, empty, damaged or cloned disk | No grant, counter or key is read from a file. |
| A second process | It uses the segment only if the kernel counts one attachment, and a stopped process keeps its own. A holder that could not attach sends under a grant that no segment has. |
| A kill at any instruction | The uplink's one send follows the write of the checkpoint. That write starts with the checksum, so an interrupted one leaves nothing valid, except by a chance of 2⁻³². |
| A crash loop | A suspended grant sends nothing, and keeps its checkpoint and deadline. |
| Page keys, which have a fixed nonce | Each object has a random key from its process's own seed. Object IDs continue, so no cached page meets a new key. |

The service's watchdog turned a stall of 3 to 5 s into a restart, and a script that did not ask again then lost the floor. That is [fixed](resumption.md#wrong-guesses).
