# What a listener costs

**Problem.** `faults-1000` failed on 32 cores while 100 stations had 40% loss: two of them were over 200 ms late with a heartbeat, and
their neighbors lost audio. A listener took 1.6% of a core and 23 to 25 MiB, against a limit of 24. Release 0.2.0 fails in the same way at times.

Two things met. After each uplink fade, every listener woke for each datagram for a second, which saturated the receivers' cores. A saturated
core gives each of its 48 stations 2.1%, and a station at 40% loss needed 4.4%, so it fell behind until the saturation ended.

The profile is flat. Annotated, the hot instructions are first loads through a pointer: a B-tree node, a deque, a spare buffer. A wake-up
finds nothing in any cache, so each allocation that it touches costs about 0.3% of its time.

## Method

Builds ran side by side in one run of about 400 stations on 12 cores, with two slide and two film senders in `rain`. Thirty or forty stations had 40%
loss. Figures are means of `schedstat` over 20 s, one run for each comparison. Between runs the same build took 1.24% to 1.36%.

| Step | CPU in rain | Wake-ups/s | MiB | CPU at 40% loss | MiB there |
|---|--:|--:|--:|--:|--:|
| Before (0f0f3e3), first run | 1.24% | 94 | 20.8 | 4.23% | 26.0 |
| The changes marked A | 1.06% | 76 | 17.6 | 2.83% | 25.1 |
| Before, second run | 1.36% | 106 | 20.9 | 4.41% | 25.7 |
| A and B | 1.12% | 83 | 17.5 | 2.77% | 18.9 |

The changes within a group were built together, so the gain of each is what the profile or the memory map shows for it.

| Group | Change | Its own effect |
|---|---|---|
| A | Video recovers from a fade in 10 ms batches. A missing audio frame ends batching only when its last copy is due. A stalled film is no longer taken for a slide. | A fifth fewer wake-ups |
| A | Equations stay in row echelon form without trailing zeros, so a solved one is known by its length. Columns are removed in one pass. | At 40% loss, the search for solutions left the profile. It had 3.5% of all stations' time. |
| A | Symbols are stored in chunks of 16, and the runs of known ones are inline. | Storing fell from 2.9% of the profile to 1.4%. |
| A | The replay windows in use and the key are inside the opener. | `open_packet` fell from 3.1% to 1.6%. |
| A | Pictures come from shared blocks, and incomplete frames are in an inline vector. | Assembly and the allocator kept their share of a smaller total. Anonymous memory fell by 0.8 MiB, with the chunks. |
| A | Packed relocations | 2.3 MiB fewer file pages. Only 1.3 MiB of that is the table. |
| A | A grant that is no longer followed frees its symbols. | Only in runs with hand-overs: `faults-1000` was 4 MiB above the figures here, and is now 0.4 above. |
| B | A keyframe's first symbol, not its completion, frees the earlier ones. | 6.2 MiB at 40% loss, where a film's keyframe is never complete |
| B | One lost symbol is solved with inline vectors. | About 3%, within the noise |
| | Audio frames come from shared blocks. | Not measured by itself |

## Tried and not kept

| Option | Gain | Why not |
|---|--:|---|
| A linker script that groups the 163 hottest functions, on 61 pages in place of 135 | 3%, 0.2 MiB | A list of mangled names goes stale. We expected 10%. |
| Huge pages for the heap | 5% | 1.4 MiB more |
| No fast bins and a larger thread cache in `malloc` | 2% | Within the noise |
| No address randomization | 12% | A station parses input from the network, so it keeps it. See the next section. |
| Deferring repair symbols until they can be solved (not built) | | After an uplink fade, all stations would do the whole elimination at one instant: an estimated 57 ms on each core. Beside slides, most windows at 40% loss can be solved anyway. |
| Dropping unneeded repair before decrypting it (not built) | At most 3% | The window is encrypted, and a packet's clock sample must be authentic. |
| Batches of 30 or 40 ms (not built) | | They add to the screen delay. |

## The runner

- The runner of 0.3.0 started the stations of a busy host without address randomization, so that those on a core shared branch predictions.
  That hid 12% of the CPU time that an installed station spends, and was removed.
  This is a gain of the test bench, and it is in the CPU figure of a 1,000-station run but not of a 150-station one.
- It touched 8 MiB for each station in advance, and a station at 40% loss had 13 MiB of its own. It now touches 11.

## Against release 0.2.0

`faults-1000` ran on an idle 32-core host. To stand for a slower one, a real-time process on each core spun for a share of every 2 ms.

| Build | Share taken | Listener CPU | MiB | Audio loss | Result |
|---|--:|--:|--:|--:|---|
| 0.2.0 | 0 | 1.34% | 17.6 | 1.76% | `host_overload` at 106.6 s |
| ef73d50 | 0 | 1.12% | 17.9 | 1.50% | Passed |
| ef73d50 | 23% | 1.06% | 17.9 | 1.55% | No overload. A scrolling screen was stale for 31 ms. |
| ef73d50 | 33% | 1.02% | 17.8 | 1.68% | `host_overload`, `late_join` and `screen_freshness` |

The target of 0.9% is missed. The first limit is now on the senders' side: the median screen delay rose from 428 to 470 and 515 ms.

Single real runs had suggested that 0.3.0 was worse in four metrics. These are means and standard errors of `lectern simulate` with seeds 7301
to 7324, 30 stations and 90 s.

| Build | Slides: p99, ms | Join p99, ms | Video loss, % | Film: p99, ms | Join p99, ms | Video loss, % |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 486 ± 6 | 713 ± 13 | 1.66 | 991 ± 5 | 1,057 ± 39 | 4.59 |
| 0f0f3e3 | 482 ± 3 | 863 ± 17 | 1.46 | 1,015 ± 6 | 1,134 ± 33 | 3.66 |
| ef73d50 | 482 ± 3 | 863 ± 17 | 1.46 | 954 ± 7 | 1,033 ± 31 | 3.64 |
| ef73d50 with 0.2.0's camera keyframes | 482 ± 3 | 773 ± 16 | 1.72 | 983 ± 7 | 1,022 ± 39 | 3.95 |

- The slides' p99 was noise. Audio loss was 1.04 times its floor in every row, so that difference came from real time.
- The film's p99 was real, and a change of the sender's schedule beside a film has more than removed it.
- Joining beside slides is 150 ms slower at p99. The longer camera groups cause 90 ms of that, and save 0.26 points of video loss. The rest
  is probably the slides, which are 30% larger and 1.8 dB better. Both stay.
- Seed 7303 once gave a p99 of 4 s in both standard scenarios. That did not recur, in the simulator or in a shorter run on real processes.
