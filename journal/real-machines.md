# Runs on real machines

## Problem

Loopback has one clock, no MTU and no partitions, so it cannot show that the relays work. These runs
used 8-core AMD EPYC virtual machines with other tenants, joined by tunnels with an MTU of 1,500.

## Attempts

| Commit | Scenario | Layout | Result |
|---|---|---|---|
| `fcb9c5a` | standard-slides, cut to 60 s | 3 hosts | All passed. Clock error at most 1.3 ms. |
| `d268b8e` | faults-1000, one host cut off for 20 s, one losing power | 6 hosts: hub, all senders and 60 stations on one, 188 stations on each other | Failed. Most hosts were 82% to 92% busy. Encoders skipped 3% to 4% of the video, and 37 audio frames left the RTP output up to 39 ms late. |
| `7c79213` | The same | Hub alone, senders on 2 hosts, 140 stations on each of 7 | No promise violated on the 8 surviving hosts. 6 passed, including the one cut off. 2 failed as `host_overload`: 117 and 4 packets reached their relay too late. |
| `1f590ff` | faults-1000, with the same faults | Hub and 2 stations on one host, 18 on another, 140 on each of 7 | All 8 surviving hosts passed. Clock error at most 2.6 ms. |
| `7c79213` | scale-10000 | Hub, 9 repeaters, senders on 2 hosts, 139 stations on each of 72 | No promise violated. 50 of 74 hosts passed. |
| `2fe3f4b` | scale-10000 | Two tiers of 3 and 9 repeaters, senders on 2 hosts, 185 stations on each of 54 | No promise violated. 54 of 56 hosts passed. Two behind one repeater got 4 packets late. Clock error at most 5.9 ms. |

## Findings

- The late audio was a bug in the station, not only an overload. Every late frame was on time in the
  station's own log, and only the observers saw it. The station checked the deadline, sent an RTCP
  report that woke the observer, and was preempted before it sent the audio. It now checks
  immediately before the send (`1c53664`). The third run changed the layout too, so it does not
  isolate that fix.
- At 10,000 stations, 16 hosts failed together behind two repeaters, which got 4 and 20 packets late.
  The hub sends 21 Mbit/s to each of nine children through a tunnel, and its machine lost 25% of its
  time to the hypervisor. Its shortest round trip grew from about 2 ms with five children to about 10
  with nine, which is also why the clock error grew from 1.4 to 6.8 ms. The bottleneck is the hub's
  fan-out. With a second tier of repeaters the hub has four children, and only two hosts got a late packet.
- 8 more hosts had stations stall for over 200 ms. The stalls that were inspected all came at the
  instant that media began, on machines started a minute earlier. First use of the virtual machine's
  memory is the likely cause. With the runner touching it first, no station of the second run stalled.
- Nothing in the protocol depends on the number of listeners: screen delay p99 was 487 to 551 ms on
  the 74 hosts.

## Two hours

The first real run of `two-hour-seminar`, near commit `fcb9c5a`, broke `screen_freshness` 269 times
during the film, with 0.2 MiB of memory growth and about 2 GB of evidence per host. Three later runs lost their machines
before a result was read. The fifth, on `b58a771` and three hosts of 20, 65 and 65 stations, passed, although the hypervisor withheld up to 38%
of a host's time. Its evidence also passes the stricter checker of `3773211`. Memory grew by 0.44 to 0.58 MiB in the second hour.

## Release 0.3.0

`faults-1000` failed on seven of eight machines, all between 67.2 and 67.8 s. On the second speakers' machine, one station logged audio 103 ms after its capture
at 67.38 s, another played a frame late at 67.47 s, and the speaker whose audio was lost ran there too. We read that as a stall of the machine, which had
18 stations, encoding senders and the observers, with up to 30% steal. `host_overload` counts only stalls of over 200 ms, so it did not say so.
The same seed with 7 stations on that machine passed there, and failed on another with 69% steal. On ca5007d, the second layout passed on all eight surviving machines, with at most 7% steal.

Three runs of `two-hour-seminar` lost their machines before the end, and have no verdict. Two others, both of seed 9301, finished and failed:

- On `bb8cd4d`, only `media_continuity` failed: twice for audio while the speaker's machine had 45% steal, and 117 times on each listeners' host for the lecturer's video from 3,709 s on.
  We first suspected the clock conversion of mirrored logs. But a relay logs the lost packets of its own stations only, so the other hosts' checkers took a lecturer with a cut
  downlink to hear its echoes, and demanded the video that it must stop. Two runners on loopback reproduced that in a minute. `02cc4e9` subtracts a remote holder's fades and cuts
  from its echoes. A remote holder under `set_loss` of 100% would still be misjudged.
- On `02cc4e9` those violations were gone, but the machines were worse, and all three failed `host_overload`. docs/performance.md has the counts. Every listed violation
  coincides with heavy steal, which does not prove that none is the station's. The video failures were in the film, at 5,011 and 5,087 s, with 54% and 57% steal at the encoder.
  The scenario keeps about four cores busy, so the next run should use one quiet host.

Thirty random scenarios on real processes (seeds from 600000) ran on 8 cores while simulations and builds filled the other 24. Fifteen failed, most with
late audio, skipped frames or `host_overload`. The hypervisor withholds time from every core when all are busy, so separate cores do not isolate a real-time run.
We had expected that they would. The failures were not examined one by one.
On an idle host, commit 6f92886 passed the same thirty.
