# New-user check

A model that wrote none of the code followed the manual in a fresh clone, inside network namespaces,
with 2 cores for each run and small scenarios in place of the large ones.

| Area | Result |
|---|---|
| Station, key change, HTTP API, recording, bus, relay and repeater | The examples worked. The relays and the repeater were only joined, without traffic. |
| ffmpeg and GStreamer, sending and playing | Both worked. Without a display, `gst-launch-1.0` crashed at start-up with the automatic sinks; it decoded both streams into `fakesink`. |
| `run` (also as two hosts on loopback), `simulate`, `check`, `explore` | All passed. Two simulations with one seed wrote identical files. |
| Demo on 2 cores | It recovered from a fade, a cut and a crash of the presenter. SIGINT left no process or key directory. |
| 64 variants of a configuration file, a key file and a scenario | 48 gave the expected result, and 16 were rejected with status 2 and a message. None crashed. For key files, only acceptance was compared. |

## Findings

- The button that enables sound covered the cause in the banner of a stale screen, at 1366x768.
- The RTP example sent its output to port 7000, the default uplink of `lectern bus`. It now uses 5100.
- A relay prints a clock error of 0 until it delivers a packet. The manual now says so.
- The manual omitted the token option of `lectern status` and three groups of scenarios.
- A no-break space in a TOML file is rejected with a parser message about quotes, which does not name the cause.

Not run: `explore --real`, a multicast downlink from the bus, and the console's speaking and presenting controls.
