# An independent check of the fault promises

The project's checker and the protocol were written from the same definitions. This check used neither the checker nor the runner
for its real processes, and searched the simulator in another way than `lectern explore` does.

## Real processes

A Python client ran ten stations across `lectern bus` for 126 s, with 3% random loss. It recorded every HTTP request and reply, each
station's `/api/events` and deck frames, and `/api/audio` at five stations. Two stations recorded to disk. The speakers sent a
30-page PDF with camera and sound, an MPEG-TS stream from ffmpeg, and sound alone. Each page carried its number as a bar code, which
ffmpeg read from the frames that stations output. Pages turned at random, 0.1 to 3.5 s apart.

The faults were eight kills with a restart, two pauses, five cuts, and a pause and a kill of the encoder. The host had a load of over
100 on 32 cores and the bus was 29 ms late at the 99th percentile, so the check judges answers, and not delays of under a second.

| Promise | Source | Record |
|---|---|---|
| No wrong or early page | decks, `frame_integrity` | 424 frames after 72 turns all decoded, each to a page that had been turned to, in order. |
| An unshown page cannot be read | decks, classroom | Of four random requests a second at consoles and the classroom, 64 succeeded, all for shown pages. |
| The deck and its page survive a restart, off air | decks | Page 7 before and after SIGKILL. The station stayed idle until asked. |
| A join takes 3 s | `late_join` | Five stations that restarted during the deck had a page after 0.5 to 1.4 s. |
| A speaker who hears nothing keeps the floor | `floor_stability`, seminar | Through a 14 s downlink cut it kept slot and role, its audio had no gap, and pages turned. |
| It yields to a successor | `single_sender` | Its uplink returned 10 s before its downlink. Only the successor was heard, and it then queued again. |
| Audio is in order and the same everywhere | `audio_playout` | 164,519 frames: none repeated, reordered or different between stations. |
| Each campus counts once | chairing, `poll_tally` | Nine campuses gave 15 answers, through four restarts of voters, a hand-over and the presenter's restart. Three tallies each equalled the last answers, and none ever exceeded nine. |
| Nothing switches a microphone on | chairing | A called station that did not accept stayed idle, after a restart too. Only stations whose users asked were heard. |
| A countdown needs a console for 15 s | chairing | Nothing happened in 20 s without one, and the mute followed 15.0 s after one appeared. A 3 s pause restarted the 15 s. |
| A stalled input is reported and resumes | inputs | Other campuses saw `screen_stalled` 1.7 s after the stall, and pictures 0.3 s after the resumption and 1.2 s after the restart. |
| The classroom token allows nothing else | classroom | No token or a wrong one got 401, and seven operator paths 404. A student's question stayed off the air. |
| Stations agree | `agreement` | All ten ended with the same four grants, presenter and result. |
| A recording survives SIGKILL | recording | ffprobe read all 25 files without an error, with audio in order. |

Two findings were the host's. Gaps in the client's audio were absent from the same station's recording, so the client had stalled.
One page turn took 3.6 s everywhere, because the restarted station's renderer runs at a low priority and had prepared only 6 of 30
pages. The previous page stayed meanwhile.

The run was repeated with a new seed on commit f5e12a9, with the bus 2.4 ms late at the 99th percentile. Every row held, over 516 page
frames and 167,563 audio frames, and neither finding recurred. No page was over 2 s stale while its speaker held a slot and its uplink
worked. The oldest audio frame left its station 397 ms after its capture.

## Sweeps in the simulator

Random scenarios seldom put two faults within the same few hundred milliseconds. A generator placed one to five cuts, pauses and kills
around a win, a takeover, a release, a hand-over, a short grant or a holder's return, with seven stations and audio only. Each of 3,162
scenarios ran with three or four seeds. None failed `single_sender`, `agreement` or `audio_playout`. Seven failed `floor_stability`,
all after a silent grant had returned, and three failed `media_continuity`.

### Fixed: yielding to a successor that has already yielded

A successor that hears its predecessor just after its win releases the slot. The predecessor could still read of that successor later,
and then released too, by which time it was established again. Four scenarios showed two ways:

| The stale evidence | Scenario in `scenarios/arbitration` | Failed before | After |
|---|---|---|---|
| The successor's announcements waited in the socket through a pause, ahead of its release. | `yielded-successor-pause.toml` | 30 of 30 seeds | 0 |
| The downlink returned in time for a table that was sent before the release arrived. | `yielded-successor-table.toml` | 5 of 30 | 0 |

A holder now yields only on a current record: it has just heard the rival itself, or it has read its socket up to the present and has
been receiving for `MEDIUM_GAP`. A successor that is transmitting is therefore not disturbed for longer than before. The holder must not
renew its lease while it waits, or it would outrank a successor that is silent but still protected.

Delaying every loss by an echo timeout was rejected without a trial. The predecessor would collide with each real successor for that long.

### Left

After the fix, 1,798 new scenarios from the generator that aims at returns had 15 failures: 12 of `floor_stability`, two of `late_join`
(one also of `agreement`), one of `media_continuity`, and none of `single_sender` or `audio_playout`. All 15 fail without the fix too.
The first 300 random scenarios pass. These sequences were traced, and the other failures were not:

| Failure | Sequence | Why it stays |
|---|---|---|
| `floor_stability` | A winner's uplink is cut before anyone hears its win. The predecessor returns and is established, but cannot renew its verified time: for the presenter role because the silent requester may have won, and for a slot because its own downlink was cut and nobody relays. The winner then returns, and outranks it. | The winner followed the rules, and one holder results. A winner without any echo could yield, but random loss can also hide the echoes of a win that others heard. That was not tried. |
| `floor_stability` | A successor yields, but cuts hide its release from the predecessor and from every relay. The predecessor then yields to it. | An unheard release looks like silence, and a silent successor is owed 5 s. |
| `floor_stability` | A winner is paused just after its win. It then reads a packet of its predecessor, and yields although it is established by now. | Not yielding would pre-empt the predecessor whenever the winner's uplink was cut too. |
| `floor_stability` | Every relay misses a successor's last packets before a 4.6 s pause, so the returned predecessor resumes 0.5 s early. | It is the limit of a holder that transmits only during the others' fade. |
| `floor_stability` | A successor wins and yields in the same microsecond, with one announcement between. Stations drop the predecessor for 13 ms. | A grant of no length does not interrupt the predecessor's lease in the checker, as any longer one would. |
| `agreement`, `late_join` | A successor and all relays are killed while the predecessor hears nothing. It resumes, and listeners protect the dead successor for the rest of its 5.25 s. | Listeners cannot tell a dead successor from a paused one. |

The paused winner and the grant of no length have since been fixed, and the unheard release, the missed packets and the dead successor are
[proven limits](../docs/guarantees.md#what-no-protocol-can-guarantee). The first row stays. See [arbitration](arbitration.md#searching-without-media).

## The final check of 0.3.0: bb8cd4d to ca5007d

Models that wrote none of the code ran nine networks of 3 to 12 station processes across `lectern bus`, and judged what clients sent and received without
`lectern-check`. Audio and video frames were unique, and pages carried bar codes. The networks were a seminar with recording, file transfers through cuts, a blind
lecturer, twelve takeovers at up to 99% loss, silent holders with 3% corrupt packets, 30 ms of jitter, a 2,250 kbit/s slot with names of 64 bytes, fast user actions,
and a lecturer, an operator and a student in Chromium. Stations were killed, paused and cut. Each of 69 altered records failed the check that it was aimed at.
One alteration first fell in an excused period, and was moved.

| Promise | Samples on ca5007d, seed 7 | Violations |
|---|--:|---|
| `single_sender` | 658,404 | 0 |
| `agreement`, clauses 1 and 2 and the bounds on silence | 513,643 | 0 |
| Clause 3 (of a holder that is silent for over 1 s) | 53,056 (2,382) | 0 |
| Clause 4 (the same) | 169,165 (5,291) | 0 |
| `frame_integrity` | 58,937 | 0 |
| `screen_freshness` | 37,200 | **163**, all for unprepared pages |
| `audio_playout` | 2,104,012 | 0 |
| `media_continuity` | 34,900 | 0 |
| `late_join` | 1,787 | 0. The slowest took 1.5 s. |
| `silent_receivers` | 1,079,700 | 0 |
| `floor_stability` | 239,449 | 0. The shortest silence before a takeover was 5.5 s. |
| `floor_progress` | 1,307 | 0 |
| `state_sync` | 176,137 | 0 |
| `poll_tally` | 1,112 | 0 |
| `file_transfer` | 134 | 0 |
| `control_budget` | 457,258 | 0 |
| A browser marks any picture over 2 s old | 1,412 | 0 |

Seed 8 shared its cores with other runs and is invalid for timing: the bus was up to 1.2 s late. It failed `media_continuity` and `screen_freshness`, and a station that
started during a stall of the bus played ten audio frames up to 102 ms late. The other promises held.
Seed 9 repeated the three networks with dense decks on a host that was still shared. Only unprepared pages failed: 5.9 s while decks were replaced, and 3.3 s, unmarked, during fast key
presses in a browser whose own requests lagged too. So the first fix below holds only while the renderer gets processor time.

| Finding | Outcome |
|---|---|
| Turns that were faster than the renderer kept the old page on air for up to 7.7 s, unmarked. | Fixed in 76a1772. The longest gap between pages was then 0.75 s, and 1.6 s on overloaded cores. |
| An idle listener dropped audio that had arrived in time: 6% of 3 s with 30 ms of jitter, and 25% with 50 ms. | [Fixed](playout-clock.md#a-frame-between-two-batches). At 50 ms it loses at most 2 frames of 300. |
| No page is ready: a plot of 100,000 points took up to 3.1 s, and eight decks that were opened about 0.5 s apart left a page for 4.6 s. Jumps among dense pages reached 2.05 s. | A known failure. |
| A handout waited for its whole deck: 75 to 90 s for 100 pages, and over 285 s with a camera. | Under 15 s without a camera. **With one it still waits 90 to 105 s.** |
| After a restart of the classroom's station, a student was asked to repeat a question that the presenter had. | Changed in 24ee6bc, and not checked again. |
| The guarantees were given for 2,000 kbit/s, where `links/small-slot-labels` failed 4 of 40 seeds. | A known failure. |
| A new test accepted any loss of a predecessor's audio. | It now bounds the gap. |
| `silent-successor` had no video, so nothing forced its holder to resume. | It has video. |
| Another policy passes every run of `unheard-presenter` (give up the role), `unheard-successor` (resume later) and `unheard-winner` (win later). | They are known failures, not limits. |

The checker did not change in these commits, and no test was loosened. Not checked: power cuts, clock steps, full disks, several machines, more than 12 stations,
moving screens under faults, Firefox, and the sound that a browser plays.

The same programs ran once more on 8dc9890, with seed 10. The result was the same: `screen_freshness` failed for unprepared pages (up to 5.6 s with decks replaced every 0.45 s, and 2.5 s with fast key presses), and
every other promise held. The handout beside a camera is fixed in that commit.
