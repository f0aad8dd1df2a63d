# The bus: fan-out and relays

## Problem

The bus must give each of 1,000 processes its own losses of a 20 Mbit/s channel, within 5 ms, and
log exactly what each lost. That is 2.5 million deliveries a second. A loopback send that wakes a
receiver costs 14 to 20 µs on the test machine (32 virtual EPYC cores), so one datagram per packet
would take more than 30 cores. The number of sends is the roofline, and the model's draws are negligible.

## Design

One engine thread runs the whole model, 30 ms ahead of delivery, and writes the log. Shard threads only
copy and send. Deciding losses in the shards was rejected unbuilt: the log would have to be merged, and
the simulator could not share the code.

Send times are kernel receive timestamps. Senders keep their slots over 99% full, so if a late read
bunched 10 ms of packets, the queue would take more than a second to drain and would cost audio. With
timestamps the engine can also poll every 5 ms and not once per packet.

A shard reads the clock for each station and not once per pass. Lateness p99 is then the tick plus 0.1 to
0.6 ms in the median run, whatever the length of the pass.

## Tick and thread count

`cargo run --release -p lectern-bus --example fanout -- STATIONS TICK_MICROS` on an idle machine, with
receivers that block on their sockets. Three alternating runs of each; median (worst).

| Stations | Tick | 25,000 sends/s per thread: cores | p99 ms | 50,000 sends/s per thread: cores | p99 ms |
|---|---|---|---|---|---|
| 150 | none | 5.15 (5.37) | 0.75 (0.80) | 4.78 (4.79) | 0.85 (0.85) |
| 150 | 1 ms | 2.18 (2.28) | 1.10 (1.15) | 2.06 (2.11) | 1.30 (1.30) |
| 150 | 3 ms | 0.80 (0.85) | 3.05 (3.10) | 0.76 (0.77) | 3.20 (3.30) |
| 1,000 | 2 ms | 10.28 (11.15) | 2.20 (3.75) | 9.09 (9.12) | 2.50 (2.65) |
| 1,000 | 3 ms | 6.84 (7.23) | 3.15 (3.20) | **5.96 (6.02)** | **3.40 (3.40)** |
| 1,000 | 4 ms | 5.26 (5.53) | 4.15 (4.15) | 4.37 (4.38) | 4.55 (4.95) |

The first guess, threads less than half busy, cost 0.9 cores more for 0.25 ms. A 4 ms tick is cheaper
still, but leaves no margin under 5 ms. Real stations read on a timer most of the time, so most sends
wake nobody and the bus is cheaper than this table: docs/performance.md has that figure.

## Relays

| Option | Verdict |
|---|---|
| Every host sends its packets to every other host | Rejected unbuilt. Hosts with different clock errors would disagree about a collision. |
| A hub, with best-effort datagrams | Rejected unbuilt. A cut-off host's log would lack the packets of the partition, and its checker would take the holders for silent. A 1,452-byte packet and its metadata also exceed the MTU. |
| A hub, with QUIC or KCP | Rejected unbuilt. Their retransmission timers back off, so a partition would outlast its end by seconds. |
| **A hub, with a fixed-window reliable stream** | Chosen. It resumes in the step after a partition ends, and backfills the log with truncated packets. |

The 270 ms channel delay pays for all of it: the hub's model runs 120 ms behind its clock, to put the
inputs of all hosts in order.

The hub sends 21 Mbit/s to each host, so 40 hosts need 840 Mbit/s from one interface. Repeaters divide
that. They forward the stream unchanged, present the hub's clock, and add their own error bound to it.

A late message could be a partition or an overloaded host, and overload must not pass as a scripted
fault. The two look alike, so the rule is by length: under 1 s it also counts as unplanned drops.
