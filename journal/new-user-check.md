# New-user check

The tests share their authors' idea of how Lectern is used. So the manual was checked seven times as a
new user would follow it, each time by a model that wrote none of the code.

## Seventh pass: `a20d7b2`

A model that wrote none of the code ran the scripts once, unchanged. All 472 checks of the manual and all 19 of the installation passed.
So did 54 new checks of the upgrade and 11 of the recorder's queue. The [independent check](independent-check.md#pass-7-a20d7b2) has the fault plans.

| Finding on `c8412fb` | Now | Limit |
|---|---|---|
| A failed log write ended the station | It keeps running with a full disk, a closed pipe or a closed terminal | |
| A blocked log froze the protocol | The slot stays held, and the longest audio gap is 0.01 s | |
| A finished recording stayed open | Deleting it 9 s after the turn frees its space at once | |
| A stalled disk was reported late | 1.6 and 2.0 s | Once a frame has waited 2 s |
| A static screen without audio was one frame | 145 frames, to 14.4 s of 15 s | 2 s missing |
| No recording after `rm -r` | Reported after 0.5 s, and resumed 0.2 s later | 5 s |
| Dropped frames were not counted | 2,012 counted, and 2,012 missing from the files | Within 1% |

The old check of that count had become vacuous: its stall ends before the queue overflows, and its pattern matches the metric's name.
The new one stalls the disk for 46 s.

### Upgrade from 0.1.0

Four stations of each release shared a `rain` channel and a key made by 0.1.0. Each release spoke, presented, asked and recorded.
This ran twice, because the first version did not time a listener's question from its request. The table has the worse run.

| Check | Measured | Limit |
|---|--:|--:|
| A listener's question reaches all stations | 1.8 s | 3 s |
| A 64 kB description from 0.1.0 | 14.5 s | 19.4 s |
| The same from 0.2.0 | 6.4 s | 19.4 s |
| A killed speaker is replaced everywhere | 6.1 s | 8 s |

Pointer, labels, removals and hand-overs worked in both directions, and each release's recordings of both speakers decode. The 0.1.0 listener counted
up to 37 malformed packets, as the changelog predicts. `./~/recordings` selects the directory that `~/recordings` did in 0.1.0, in a file and as an option.

Not run: the service under systemd, the long outage and a package upgrade in place. Nobody viewed the screenshots.

## Sixth pass: `c8412fb`

A model that wrote none of the code tried what no earlier pass had. 144 checks passed and 12 failed, for the seven reasons in the table above.
It also found that `~` in a path named a directory, that `log_level` was no key, that late configuration errors named no line, that a read-only
recording disk stopped the station, and that local drops showed as link loss. All are fixed.

In a virtual machine, the package's `LimitRTPRIO` and sysctl took effect, also after a reboot. Five simulated power cuts on ext4 each lost at most 1.5 s.

## Fifth pass: `3773211`

The fourth pass's scripts ran once more, unchanged, and a sixth model read their results. All 342 checks of the manual passed.
The 19 checks of the installation were not repeated, since no script or packaging file had changed, and nobody viewed the screenshots.
The [independent check](independent-check.md#pass-5-3773211) of the same commit confirms the fix of stale screens. Late questions remain a known failure.

## Fourth pass: `86f3344`

A fifth model repeated the third pass's scripts once, with nine new checks and none changed. All 342 checks of the manual and all 19 of the
installation passed. Four screenshots of the console and the demo showed no defect.

| New check | Result |
|---|---|
| `scripts/demo` in a fresh clone | It builds, prints its address after 7 s, exits with status 0 on SIGINT and leaves the clone clean. |
| The unit's reload command, with no `kill` on `PATH` | The station rereads its key and keeps running. |
| A no-break space in a TOML file | The error names the line and the character. |
| A key file with a comment and CR-only line ends | It is read correctly. |

NASM and a compiler were already installed, so the scripts' use of apt was not exercised. `scripts/test` and the unit under systemd were not run, and
the third pass's other omissions remain. The [independent check](independent-check.md#pass-4-86f3344) of the same commit has two findings.

## The service under systemd: `1f590ff`

A fourth model followed `docs/installation.md` as a user with `sudo`, in a minimal Debian 12 that `systemd-nspawn --private-network`
booted (systemd 252). The station sent and received generated media through `lectern bus`, with a multicast downlink on a veth interface.

| Step | Result |
|---|---|
| Install | The unit is enabled and not started. Without a key, a start fails its assertion. |
| Privileges | User `lectern`, no capabilities, `NoNewPrivs`, nice -5. The encoders and the recorder work in the sandbox. |
| Reload | The process keeps its slot, with a second key and with an invalid file. |
| SIGKILL | `lectern status` answers again after 2.3 s. |
| Stop on air | It releases the slot and exits with status 0 after 1.5 s. |
| Recordings | Mode 640 in `/var/lib/lectern`. ffmpeg decodes those ended by SIGKILL and by a stop without an error. |
| Boot without the interface | The service retries every 2 s, and runs once the interface exists. |
| Upgrade | It restarts the service and keeps the edited settings. |
| Remove, purge | Both stop the service. A purge leaves only the key, the recordings and the user. |

| Finding | Fix |
|---|---|
| `systemctl reload` failed without `procps`, which provides `kill` and is no dependency. | The unit uses the shell's `kill`. |
| `lectern status` directly after the restart was refused, 5 times of 5. | The manual waits 1 s: 0 of 5. |
| Without a default route, the two settings that the manual asked for were not enough, and `systemctl restart` still succeeded. | The manual names `interface`, and says where the error is. |
| `journalctl` without `sudo` showed nothing, the user could not read recordings, and the service could not read slides in a home directory. | The manual |

Two settings were not tested, because the container could not apply them. `LimitRTPRIO=1` needs `CAP_SYS_RESOURCE`, so the station ran
without real-time priority. `net.core.rmem_max` is read-only there, which did not disturb the installation.

## Third pass: `f195f3d`, repeated on `b944ce7`

### Method

Scripts that are kept out of the repository extract the manual's code blocks and run them, with small
scenarios in place of the large ones. Each area has its own network namespace, real station processes and
`lectern bus`. Headless Chromium with fake capture devices operates the console, and its screenshots at
1366x768 and 1920x1080 were inspected. The manual's limits and timeouts were also compared with the code.

Of 340 checks, 6 failed on `f195f3d` and none on `b944ce7`, which has the fixes. A run takes 6 minutes on
8 cores. The 12 installation checks compile the project, and ran only on `b944ce7`.

| Area | What passed |
|---|---|
| Console, two browsers in rain | Slides in natural order, camera, screen share, pointer, focus areas by mouse and keyboard, questions, hand-over, reload, a fade, cuts of each link, and a station restart. A closed tab freed its slot in 7.7 s. |
| Other views | Receive-only, the station's own inputs, a wrong key, plain HTTP from another address, and a tab frozen for 12 s. |
| Demo, also on 2 cores | Fade, cut, crash, speaking and the join command. SIGINT left no process or file. |
| Station on a multicast downlink | The three rounds of the key change ended no grant and lost no packet. A station with another group or key on the same port accepted nothing. SIGTERM and SIGINT freed the slot. |
| Diagnosis | Twelve kinds of problem, among them `nothing_arriving`, `wrong_key`, `no_echo` and `collisions`, each in `lectern status`, `/api/state`, `/metrics` and the log. |
| HTTP API | Every request, the size limits, the error statuses but 503, tokens, and foreign `Host` and `Origin` headers. |
| RTP | ffmpeg and GStreamer each sent, and ffplay and GStreamer each played. Eight wrong inputs, such as x264's defaults, AAC and swapped ports, each got a message that names the cause. |
| Recording | An outage, a size change, SIGKILL, a full disk, a deleted file and a name in use. After SIGKILL the audio and the camera lacked 0.4 s and the screen 1.2 s. ffmpeg decoded the files without an error, and VLC played those ended by SIGKILL and by the full disk. |
| `run`, `simulate`, `check`, `explore`, `bus` | Also two hosts, `explore --real`, an interrupted run, and speakers behind two relays and a repeater. One seed gave identical files twice. |
| 87 variants of a configuration, key, token and scenario file | None was misread or crashed. 68 gave the right result, and 19 were rejected with a message. |
| 42 invalid options and files | Each exited with status 2 and a message that points at the fault. |
| Installation from a fresh clone | The package built, installed and purged, and its service's command ran as the user `lectern`. The binary of `cargo install` ran the demo. |

### Findings

All are fixed.

| Finding | Evidence | Fix |
|---|---|---|
| A station never recovered when its `--interface` was removed and created again, as a reconnected USB modem is. | It received nothing and did not exit, so systemd would not restart it. | `b944ce7` |
| A healthy sender logged `no_echo` for 0.5 s. | See below. | `6a070d8` |
| A station that took a slot again soon after its release reported `collisions` with itself. | A question withdrawn within 1 s added 2 collisions and 5 to 7 replays, while the bus counted no collision. | `e46482a` |
| Listeners counted losses in the same case. | 281 missing packets in 110 s on a channel without loss. | `e46482a` |
| The end of `key_file` was not logged, and three messages repeated their kind. | `wrong_key: wrong key: ...` | `6a070d8` |
| The page for an unsupported browser showed the presenter's tools. | Plain HTTP from another address. | `e26f484` |
| No `rust-version` was declared, and the packaged examples used the ports of `lectern bus`. | Found by reading. | `9e81c9d` |
| The manual omitted the dependency on `adduser` and two groups of scenarios, and misnamed a rejection reason. It also implied that a late RTP player shows every stopped screen. | ffmpeg showed nothing after an RTP screen input had stopped. Only a keyframe is repeated. | The manual |

The `no_echo` warning had been seen once before, near a release or the start of a grant. Releases were the
wrong guess. A new grant has only the 90 ms lease, so one ordinary fade suspends it, and the diagnosis
reported the first sample of that state. The warning now needs 1 s without an echo.

| Grants that logged `no_echo` | `f195f3d` | `b944ce7` |
|---|---|---|
| Clear channel | 0 of 30 | 0 of 10 |
| A 200 ms fade in the grant's first 0.5 s | 12 of 30 | 0 of 10 |
| `rain`, with no injected fault | 5 of 60 | 0 of 60 |

Two rejections still do not name their cause. A no-break space in a TOML file gets a parser message about
quotes. A key file with a comment and CR-only line ends "holds no key".

### Not run

- The unit under systemd, which was [checked later](#the-service-under-systemd-1f590ff).
- A real modem, microphone, camera or display. GStreamer played into files, and ffplay and VLC into dummy outputs.
- A power cut, a slow disk, and the problems `rtp_output`, `trace_file` and `interface`.
- An SSH tunnel, an HTTPS proxy, other browsers, and the WebSockets from any client but the console.
- More than 8 real stations in one check, and several physical hosts.

## Second pass: around `9ff6cbb`

It tried 71 file variants, of which none was misread, and made 15 findings. They were fixed in
`2b3456c..5b46efd`. Among them:

- The picture of a stalled screen encoder had no banner.
- A playout delay that is too short for the channel, and an unreadable slide, were not reported.
- Requests that have no fields accepted a body with fields.
- Recorded slides played late in VLC, whose decoder holds back one frame per thread.
- A speaker was not told that a restart had taken the station off air.

## First pass

It followed the manual in a fresh clone with 2 cores for each run, without the console's speaking and
presenting controls. The examples worked. Of 64 file variants, 48 gave the expected result and 16 were
rejected with a message.

- The button that enables sound covered the cause in the banner of a stale screen, at 1366x768.
- The RTP example sent its output to port 7000, the default uplink of `lectern bus`. It now uses 5100.
- A relay prints a clock error of 0 until it delivers a packet. The manual now says so.
- The manual omitted the token option of `lectern status` and three groups of scenarios.
- Without a display, `gst-launch-1.0` crashed at start-up with the automatic sinks. It decoded both streams into `fakesink`.
