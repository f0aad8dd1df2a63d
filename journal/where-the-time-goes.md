# Where the time goes with 1,000 stations

A model measured this, before any speed work. Nothing was changed for it.

**The job** is `lectern run scenarios/faults-1000.toml` on commit 49abdd8: 1,000 station processes for 120 s in rain, with four speakers, in the default codec. No cluster was
available, so all ran on one virtual machine of 32 cores, and a "machine" below is one station process. A seminar lasts as long as it is told to, so the table times the phases that stations wait for.

Each cell has seed 92001, then 92002. The first run passed, with at most 17% of the CPU time withheld by the hypervisor. The second had 33%, and [failed](bug-stalls-at-1000-stations.md).

| Phase, in ms | Stations | Limit | Half | 90% | Last | Long tail | Half / limit | Had a downlink fade in the phase: first 90%, last 10% |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Four requests on a silent channel, until a station names all four | 790 | 5,270 | 5,824; 5,816 | 5,842; 5,831 | 6,040; 6,247 | 198; 416 | 1.1 | 0.3%, 22% |
| The same, until it shows all four screens | 790 | 5,385 | 6,306; 6,229 | 6,313; 6,238 | 6,675; 6,677 | 362; 439 | 1.2 | 3%, 51% |
| A description of 32,000 bytes, until a station shows it | 790 | 1,294 | 3,545; 3,546 | 3,837; 3,834 | 4,240; 4,338 | 403; 504 | 2.7 | 23%, 81% |
| A restart, until the station shows all four screens | 200 | 115 | 1,019; 1,131 | 1,277; 1,412 | 1,869; 1,688 | 592; 276 | 9 to 10 | 8%, 90% |

| Single request, in ms | Limit, typical | Typical | Limit, slowest 1% | Slowest 1% |
|---|--:|--:|--:|--:|
| A change of a screen, until one station shows it | 270 | 339; 344 | 409; 391 | 599; 677 |

**The limits.**

- A holder may be paused for 5 s, and a silent channel looks the same, so nobody may win sooner. The first announcement then takes the hop of 270 ms.
- A first picture is taken as 60 packets, or 72,000 bytes, which fill a slot of 5,000 kbit/s for 115 ms. A restarted station could get it so soon only if its speaker repeated it without a break and sent nothing else.
- The description may use 5% of a slot, or 250 kbit/s, for 1,024 ms, and then takes the hop.
- A screen change takes the hop. The slowest 1% is `screen_delay_floor_p99_ms`: one packet that waits only for the fades of that run.

**What the stations did,** as a share of each process's lifetime between about 10 and 118 s. These are means over the run, not over each phase's first 90%, since they were sampled every 6 s.

| Share of one core, % | Computing | In the kernel: sending, receiving, writing logs | Protocol thread waiting for a core | Protocol thread waiting for a packet or a timer |
|---|--:|--:|--:|--:|
| A listener | 0.84; 0.89 | 0.22; 0.25 | 1.9; 2.7 | 97.1; 96.3 |
| One of the first four speakers, also while it no longer speaks | 91; 80 | 12; 12 | 0.2; 1.0 | 91.7; 90.6 |

The host was idle for 40% and 35% of that time, and waited for its disk for under 0.1%. The emulated satellite took 2.3 cores.

**Why the last ones were last.** They had a fault: of the eight slowest stations of each phase and run, 57 of 64 had a 200 ms fade in it. Their random loss was about the same as the others', 3.2% to 3.5% against 2.8% to 3.1%.

**What stands in the way.** Stations wait for the channel, and not for a core. Two phases are over twice their limit, and in both a station waits for the next repetition, because it cannot ask for one.
State packets have 108 kbit/s and carry repair, and a picture's repetitions share the slot with the live media. A faster join or description would take that rate from the media. Neither was tried.

**Method.** Times are from the runner's record of the command or the spawn to the first `Floor`, `State` or `Output` record that shows the result, in `lectern check DIR --dump`. The 790 are stations 10 to 799, and the 200 are
400 to 599. Fades are the bus's `Impairment` records. CPU shares are from `/proc/PID/stat` and the thread's `schedstat`, and the host's from `/proc/stat`. The sampler ran on the same host. The last column pools both runs. It counts fades from the first packet's arrival until the median station's finish, and for a restart from its spawn until its own finish.
