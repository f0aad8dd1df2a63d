# Where the time goes before the lesson is repaired

This is the starting point for the work on whole lessons. A model measured it on commit b438f932, and nothing was changed for it.

**The job** is `scenarios/faults-1000.toml` on ten virtual machines of 8 cores, joined by tunnels. Seven had 140 listeners each, and the others had the speakers, the hub and the rest.
The question was whether the stalls of one 32-core host hide a fault of the protocol. With the default codec (seed 51001), every host passed with no allowance for stalls.
With H.264 (seed 51002), nine did. On the tenth, whose hypervisor withheld up to 64% of a second, one station lost 190 ms of sound, and the cause was not traced.

Each cell has the default codec, then H.264. The limits are counted as in [the table for one host](where-the-time-goes.md). For sound after a restart, the limit is a process's start and one packet.

| Phase, in ms | Stations | Limit | Half | 90% | Last | Half / limit |
|---|--:|--:|--:|--:|--:|--:|
| Four requests on a silent channel, until a station hears all four | 790 | 5,270 | 5,884; 5,890 | 5,893; 5,892 | 6,082; 6,091 | 1.1 |
| The same, until it shows all four screens | 790 | 5,385 | 6,166; 6,158 | 6,172; 6,166 | 6,783; 6,504 | 1.1 |
| A description of 32,000 bytes | 790 | 1,294 | 3,611; 3,619 | 3,914; 3,916 | 4,531; 4,444 | 2.8 |
| A restart, until the station hears all four | 200 | 20 | 75; 69 | 183; 142 | 333; 326 | 3.5 to 3.8 |
| The same, until it shows all four screens | 200 | 115 | 1,036; 940 | 1,223; 1,342 | 1,779; 1,900 | 8 to 9 |
| The same, until it shows all four cameras | 200 | 115 | 1,289; 785 | 1,639; 933 | 2,070; 1,466 | 7 to 11 |

| A change of a screen, in ms | Limit, typical | Typical | Limit, slowest 1% | Slowest 1% | Video loss |
|---|--:|--:|--:|--:|--:|
| Default codec | 270 | 328 | 415 | 583 | 1.1% |
| H.264 | 270 | 390 | 392 | 960 | 3.2% |

**What the listeners did,** from 35 to 65 s of the first run, as means of each host:

| Computing | In the kernel | Waiting for a core | Waiting for a disk | Waiting for packets |
|--:|--:|--:|--:|--:|
| 0.7 to 1.2% | 0.2 to 0.4% | 0.1 to 1.9% | 0 | The rest |

Their hosts were 49 to 76% idle, so stations wait for the sender's schedule. Why the last were last was not examined in these runs. On one host, 57 of the last 64 had a fade.

**What it led to.** The live stream is within 1.1 to 3 times its limits, apart from a restart's second. But the table has no row for what an outage costs: a listener whose downlink was out for 120 s lacked 119.4 s of
its recording for good, and an outage of the speaker's uplink was missing from every recording. That ratio is infinite, so [repair](where-the-time-goes-in-a-repair.md) came next.
