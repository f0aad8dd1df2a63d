# An independent check and review of 0.4.0

A model that wrote none of the features read the change from 0cd40c2 to 95d8497, and judged real processes of 95d8497 with a client of its own.
**The check was not repeated on the final code.** The changes to the sender and the protocol thread after 95d8497 have had none.

## Real processes

Stations ran across `lectern bus` in a network namespace, with 1% to 5% loss. A Python client recorded its requests, every station's `/api/events`, the uplink, five RTP outputs,
an audio and a screen WebSocket, the files directories and two recording directories. Audio frames carried an index and a time. Pictures from real clips
(640x360 and 1280x720) and PDF pages carried a bar code at both edges, which PyAV read.

| Network | Stations | Faults |
|---|---|---|
| Media, two seeds of 160 s | Ten: a lecturer with a deck and an AV1 film, an AV1 speaker, a full-rate RTP speaker, one with sound and files, a rival, and five listeners. One transcoded, one changed its delay and one ran 0.3.0. | Fades of 200 ms, and kills, pauses and cuts of speakers and listeners, ending in two takeovers |
| Votes, 28 rounds | Eight: two speakers, five campuses, one with a classroom, and a file sender | 53 kills or shutdowns, starting just after a confirmation, with own, old, empty and damaged disks. Also crashes of all stations, hand-overs, takeovers, pauses and cuts. |

| Promise | Record |
|---|---|
| `audio_playout`, `single_sender` | 543,655 frames were exact, in order and in time, through 39 changes of the delay. At 400 ms the oldest left after 398. |
| `frame_integrity`, with transcoding | 182,119 pictures were whole and in order, 75,196 of them AV1. The lowest PSNR was 37.4 dB. |
| `screen_freshness` | The stalest of 12,293 samples was 1.5 s old, on the second seed. On the first, the client fed one screen twice, so it could not judge. |
| `media_continuity`, `late_join` | Held in 2,924 windows. The slowest of 374 joins took 2.04 s. |
| `agreement`, the title and focus areas | Held in every sample. Of `agreement`, only the naming of a steady holder was judged. |
| `floor_stability`, resumption | All 12 restarts within 3 s kept the grant and the role against the rival. Sound returned 0.54 to 0.74 s after the spawn. |
| `floor_progress` | After longer outages, the rival and the former presenter both got a slot. This was not timed. |
| `silent_receivers`, nonces, `control_budget` | No process sent before its user's request. No nonce repeated in 1.2 million packets. Control took at most 1% of a second. |
| `poll_tally`, questions, students' votes | Every confirmed answer and all 84 delivered questions survived. None counted twice, and no dismissed question or older poll returned. |
| `file_transfer` | Every station stored every file whole, also one of 20 MB through a crash of all. |
| Sound and camera in sync | Their median ages differed by at most 2 ms at each of four delays. |
| Recordings | 72 files were whole and in order, and had all played audio up to 2 s before a kill. On the first seed, `lectern export --list` gave one seminar. |
| Late repair | A recording lacked 0 of 56,143 audio frames of three speakers, of which 1% were lost live. Beside full-rate RTP it lacked nearly all of that 1%. |

Mutated records failed the checks of audio order, integrity, freshness, continuity, joins, nonces, answers and questions. The others were not mutated.
Not checked: power cuts, full or slow disks, browsers, a storm and the watchdog.

| Finding | Outcome |
|---|---|
| A presenter with an empty disk and a new grant shows no title, while the others keep it. | Documented |
| A restarted station's RTP output starts with the current chain, which repeats pictures of its previous process. | Documented |
| By reading: a state directory whose disk is mounted after the start counts as empty, and its file is then replaced. | Documented, not fixed |

## The review

It read the added lines of most product crates and of the checker, without their tests. Of the tests it read five commits, and the removed names and limits.

| Finding | Outcome |
|---|---|
| ce65f91 replaced two seeds that had once failed with ranges. | Restored. Both pass in both codecs. |
| d677102 left odd scroll shifts untested. | Tested again |
| d677102 took the default codec's 1,000-station test out of CI, and lowered the sweep's takeover weight. c4a739b stopped drawing a delay of 2,000 ms. | Weaker. This review did not change them. |
| b505813, b828172 and 741ef2a | Within the promises |
| 923bf53 applied a stored reservation that the checker's truth now applies too. | Removed |
| Six import cycles between sibling modules | Four are removed. Those of the station's `handle` and `metrics`, and of `lectern-trace`'s `scenario`, remain. |
| Identical lines | The 12 longest of 18 pairs are signatures, markup and test set-up. Two small pieces of logic were merged. An atomic file write is still written three times. |
| 55 variants of a configuration and a scenario, as people save or mistype them | None was misread. 15 were refused with a message. |
