# 10,000 stations in the simulator

## The problem

Four speakers among 10,000 stations for 26 s took 36 GB. A heap profile of 300 stations put 78% of the peak in the receivers' stores of repair symbols, and 14% in frames under assembly: about 3.6 MB for each station.

## Options

| Option | Result |
|---|---|
| Share the symbols between stations | Not built. The decoder changes symbols in place, so the real station's hot path would have changed for the lab's sake. |
| Repeat the whole run for batches of listeners | Not built. Six batches would repeat the channel's serial draws six times, and each window would still sweep 6 GB through the caches. |
| **Run the stations that never transmit afterwards, one on each core, against a record of the channel** | 1.3 GB |

The record has each packet once, and one byte for each packet and station. Its size grows with the run, so it is used for up to 600 s. If a replayed station transmits after all, as a bug could make it,
the run starts again without a replay, so `silent_receivers` still sees it. A test compares every station's log with and without the replay.

## What stands in the way of more speed

The run took 960 core-seconds on a host with a load of 80, of which the checker took 13. That is about 4.5 ms for each station and second of media, or 1.5 µs for each packet that a station receives.
The profile is flat: copying 6%, decryption 6%, the loop over packets 5%, and no function of the protocol over 2%. It is the real receiver's cost, so only a cheaper receiver would lower it.
A scenario in which every station answers a poll gains nothing, because all of them transmit.
