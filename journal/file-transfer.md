# File transfer

## Problem

A file has to reach 150 stations that cannot report back, through 1 to 5% loss and fades, at 3,900 kbit/s or more in a slot of 5,000.
A station that joins late, is cut off or loses power must keep what it has, 2 GB must fit in bounded memory, and a seminar must not notice.

## Roofline

A packet carries 1,344 bytes of a file in 1,427 on air, and announcements, state and descriptors add about 14 more. That leaves 4,660 kbit/s.
The worst station loses 5% at random, 2% in its own fades and 0.7% in the sender's, which gives 4,310. For a short file the unluckiest
count of fades decides, and the limit falls to 4,210 at 30 MB. Symbols of 1,392 bytes would gain 0.2%. We kept the media's size, so that one MTU
detection serves both.

## Block size and interleaving

`lab/benchmarks/src/bin/files.rs` plays an ideal code over the channel model. The figures are kbit/s at the slowest of 150 stations, for seeds 9101 and 9102.

| Symbols per block | Consecutive packets of a block | 30 MB | 2 GB |
|---|--:|---|---|
| One block, the limit | | 4,206, 4,231 | 4,318, 4,305 |
| 16,384 | 1 | 4,202, 4,230 | 4,293, 4,286 |
| **8,192** | **1** | **4,199, 4,214** | **4,280, 4,271** |
| 4,096 | 1 | 4,190, 4,199 | 4,258, 4,244 |
| 1,024 | 1 | 4,169, 4,180 | 4,161, 4,169 |
| 256 | 1 | 4,082, 4,049 | 3,958, 3,955 |
| 8,192 | 64 | 4,163, 4,126 | 4,064, 4,083 |
| 8,192 | 1,024 | 3,986, 3,844 | 3,740, 3,739 |

Interleaving matters more than block size. Runs of one block are what a sender with one block in memory would naturally send, and they miss the
target: a fade then hits one block, and the unluckiest block of the unluckiest station decides. With single packets only the binomial spread remains.
It also makes a cut cost its own length and no more. Doubling the block to 16,384 gains 0.3% for twice the memory, so 8,192 is the
default (`BLOCK_SYMBOL_COUNT`); receivers accept both.

Full interleaving has two costs:

- The sender needs symbols of every block all the time, and the library cannot store a block's intermediate symbols. It encodes an eighth of the file at a time
  into a ring on the disk, so it reads and encodes eight times what it sends.
- All blocks complete together, so a receiver decodes the whole file at the end: about 0.3 s of CPU for 30 MB.

The second cost is what separates real runs from the table. 150 processes on 12 cores and one disk got 4,031, 3,928 and 3,932 kbit/s (seeds 9101 to 9103), and seed 9102
got 4,071 with the directories in memory. All of them decode, write and synchronize 4.5 GB within the same 3 s. The first run failed `host_overload` then, by one heartbeat that was 206 ms late.
A quarter of the CPU time is the decoder's XOR. We did not try smaller blocks for its cache, because they lose on the channel about what they could gain.

## Only repair symbols

A systematic sender would let a clear-sky receiver skip decoding, but in rain everyone decodes anyway. It would also begin a second transfer, after the sender's restart, with
exactly the symbols that receivers already have. Starting at a random repair symbol makes all transfers add up, and leaves one code path. The systematic variant was not built.

The decks' object transfer was not reused. Its dense code is quadratic in the object's size, and its packets, cache and IDs belong to one grant, which a file must outlive.

## The store

An append-only log would make decoding one block 8,192 scattered reads. Each block has its own region of checksummed records instead, written straight to the page cache, so a killed
process loses only its queue. Decoding in place would halve the peak disk use, but a power loss during it would destroy symbols. We accepted twice the file's size until it is verified.

At first a files directory that could not be created stopped the station from starting. On a full disk that kept a campus out of the seminar, so it is now a problem that is retried, as for recordings.

## A speaker's spare capacity

A slot with a camera has no free packet: all idle capacity is repair, and a receiver leaves a fade at a time that the sender cannot know. So every packet is about equally
valuable, and we expect the cost per byte to be the same at any share; only 1 in 16 was measured. Adding the file's symbol to video repair, as decks do, does not help, because it serves only
receivers that already have one of the two. Without a camera, repair of an unchanged screen serves only joiners, and half of it can go.

Simulated, 24 stations of which 4 join late, 70 s of `rain`, means of seeds 101 to 108, without and with a file on air throughout:

| Speaker | Audio loss, % | Video loss, % | Screen delay p99, ms | Longest join, ms |
|---|---|---|---|---|
| Sound | 1.311, 1.310 | | | 415, 408 |
| Sound, live slides | 1.312, 1.312 | | 486, 486 | 506, 504 |
| Sound, deck | 1.308, 1.316 | | 377, 376 | 998, 925 |
| Sound, camera, live slides | 1.308, 1.312 | 1.465, 1.515 | 501, 503 | 669, 678 |
| Sound, camera, deck | 1.309, 1.311 | 1.126, 1.166 | 375, 376 | 1,448, 1,458 |

The aim of no cost is met for sound and slides, and missed for video by 0.04 to 0.05 points, with freezes at p99 of 479 ms for 450 and 333 for 325. The alternative is
to send nothing beside a camera, and then a lecturer could never hand anything out.

## Giving way

A requester is silent while all slots are held, so a file cannot yield on demand. Holding the last slot in turns would delay every question and speaker by a turn. A file therefore never
takes it, and the price is that three speakers stop all other stations' files. Holders release in the order of their slots, so that usually only one does.

150 seeds each of `scenarios/files/faults.toml` and `giving-way.toml`, and 60 of a variant with cameras, a deck and blind holders, kept every promise and delivered every file.

## Short cuts of the uplink

Uplink cuts of 0.9 s every 2 s never paused the sender, so a transfer with a short repeat time finished and no station had the file. Pausing after 250 ms was not built, because it
would take 1.5 s off the progress for each long fade. The sender makes up for each echo gap of over 230 ms. In `files/short-uplink-cuts`, missing files fell from 4 to 0.

The first version took the lost bytes off the progress without a bound, and the checker gained an excuse for each outage. We removed that excuse and bounded the sender.

| Sender, under the checker without the excuse | Result |
|---|---|
| Lost bytes are sent again, without a bound | `files/faults` and `files/short-uplink-cuts` fail |
| The same for at most 4 s of lost time | Both pass, but 6 of 64 new seeds of `files/faults` fail, probably because bytes lost at a high rate are repeated at a low one |
| **At most 4 s of lost time is added to the repeat time** | Both pass, and so do seeds 9000 to 9127 of `files/faults` and `giving-way` |

The bound has a price. With 12 MB, 32 cuts of 0.9 s and a repeat time of 2 s, no station gets the file, where all did without the bound. The default repeat time delivers it.

## A transfer that nobody received was "finished"

That price was also a silent wrong result: the sender reported success. It had two detectors of lost time, one for gaps in the echoes and one for 1 s without any, and neither knew how much had arrived.
Both are replaced by one count, of the file's symbols that the sender receives. It decides whether to use the 4 s, and whether the transfer has failed.

| Option | Result |
|---|---|
| Send until the echoes suffice | Not built again. `silent_receivers` counts packets that a cut drops, so it breaks that promise, as the table above shows. |
| Match each echo to its packet, and add lost time as before | Not built. It needs a log of send times, and still needs the count for the verdict. |
| One threshold for the overtime and the verdict | Not built. At 1.1 times the size a cut would leave no margin for a listener in a storm. At 1.25 times, every large file with a short repeat time would fail in rain. |
| **Overtime up to 1.25 times the size, failure under 1.1 times** | `transfer_fails_if_short_uplink_cuts_take_most_of_it` passes, and so do the scenarios of `scenarios/files`. |

The sender cannot tell its downlink's loss from its uplink's. By calculation, a storm takes 17% of its echoes, so a file of over about 50 MB with the shortest repeat time is then reported
as failed although it probably arrived. The message says that the sender could not confirm it. A sender that hears nothing at all still waits, so that rain on its receiver does not end a day's repeat.

## A handout behind its own deck

A file used to wait until every page of the deck had been sent once. The independent check handed out a 100-page deck, half of it dense: nothing was sent for 75 to 90 s,
and with a camera for over 285 s. A file now waits only for the pages next to the shown one. Beside a camera it takes a sixteenth of the carousel's packets meanwhile.

Beside an outside encoder's camera it still waited for 100 s. The joiners' refreshes left so few packets that the carousel was always due, so the shown page's full frame came only after every
preview of the deck. An undelivered frame near the shown page now goes before the carousel. The handout starts within 7 s, and the dense deck's figures did not move (42.38 dB, 1.58% of video loss, simulated).
