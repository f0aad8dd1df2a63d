# Serving 500 viewers from two cores

## Problem

In 0.2.0 each viewer had nine sockets. Each socket had its own subscription, which woke it for every frame of every stream, its own copy
of each frame, and its own poll of the station's lock. All ran on the thread that received the lecturer's microphone. That thread
saturated near 100 viewers, 135 exhausted the usual 1,024 descriptors, and stalled ones were never dropped.

## Roofline

A viewer of a film gets 0.36 Mbit/s of audio, 1.92 of screen and 1.44 of camera, so 500 get 1.86 Gbit/s, or 232 MB/s. AES-GCM took 3.6% of a
profile of 1.5 cores, so the bytes are cheap. Writes are not: one costs about 16 µs on this virtual machine, two thirds of it in the kernel,
which on loopback also runs the receiver's side.

| Writes per viewer and second | For 500 | Cores at 16 µs |
|---|--:|--:|
| One per frame: 400 audio, 30 camera, 10 screen, 5 state | 222,500 | 3.6 |
| Audio in batches of 10 ms | 72,500 | 1.2 |
| Audio in batches of 20 ms | 47,500 | 0.76 |

The last is built, and measures 0.87 cores. One socket per viewer could reach 25,000 writes, but a 300 kB slide would then hold that viewer's
audio back on a wireless link. Beyond this the limit is the campus's network, not the station.

## Design

- One hub per thread subscribes to the station and frames each message once. Connections share the bytes. A general WebSocket library keeps
  a buffer per connection as large as its largest message, which for a 300 kB slide is 150 MB, so the sending side is written here.
- Audio, pictures and HTTP each have a thread, at nice 0, 5 and 10, and the console and the classroom each have their own three.
  A thread of low priority never takes the station's lock.
- Audio waits for its batch only while it is over 70 ms from its deadline. A station with a classroom outputs audio 80 ms early, so
  it usually is. That lead is there for the jitter of Wi-Fi, where the console's 35 ms would drop frames.
- Descriptors are budgeted at start, send buffers are fixed at 256 kB, and a write that takes 5 s ends its connection.

## Measurements

500 viewers of a film over TLS, on a clear channel, with the station on two cores. One run each, with `lectern load`.

| Variant | Audio thread, cores | Audio age p99, 500 against 1 |
|---|--:|--:|
| Messages framed per connection, batches of 8 ms; the host gave the station one core | 0.73 | 322 against 301 ms |
| Framed once, batches of 8 ms, no lead | 0.83 | 390 against 375 ms |
| Framed once, batches of 20 ms | 0.42 | 321 against 315 ms |
| The same with slides, over plain HTTP | 0.33 | 321 against 315 ms |

Batching halves the cost. It also makes a single viewer's audio 15 ms older on arrival, so it narrows the difference from both ends. At either
size the audio arrives over 50 ms earlier than a single viewer's did without the lead, and plays at the same time. The gain of framing once
was not measured by itself, because the first row ran on a contended host. Memory stayed at 37 to 43 MiB.

## Wrong guesses

- The first runs showed pictures a second late, and the fan-out was suspected. The threads' times summed to exactly 1.00 cores and they waited
  for the rest: other work had the second core, and `nice` has no effect between scheduler autogroups.
- 80 reconnecting sockets cost half a core. The certificate library's default curve is P-384, whose arithmetic led the profile. The
  generated certificate now uses P-256.
- The first load test filled the rates with noise from a browser. That measured the browser, which fell to 2 frames a second.
- The lead was first limited to stations without an RTP output, which would have seen it as jitter. With 500 viewers such a station's
  audio arrived 10 ms before its deadline. The RTP output now waits for each frame's usual time by itself.
