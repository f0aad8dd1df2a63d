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
