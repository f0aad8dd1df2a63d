# How the lab judges a stored lesson

## The problem

`lesson_integrity` says that a disk holds only what a user had on air. The check must read what is really stored, use no logic of the repair, and stay small for 3,000 stations and
across hosts. A 20-minute lesson is about 100 MB and 160,000 records at each station.

## Options

| Option | Evidence for one station | Why not |
|---|---|---|
| The checker reads every station's logs | 100 MB | A kill with an empty disk destroys them first, and the simulator has no files. |
| The station logs a hash of each record that it stores | About 1 MB | It shows what the station meant to write, and at a restart it would have to read the whole lesson only for the trace. |
| The speaker logs its bytes, and stations log a hash of each range | 100 MB for each speaker, copied to every host | Too large across hosts. |
| **The runner hashes each disk after its process ends** | About 100 bytes for each range without a gap | The choice. |

A record's hash covers its offset, and a range's hash is the sum of its records' hashes. The speaker logs one hash for each record, so prefix sums give the expected hash of any range.
The speaker's records are in turn compared with its input frames. A station's own log adds only the times at which ranges became held, joined for 500 ms, and a time counts only if the disk has the record.

A real speaker logs a record just after it sends it, so SIGKILL can leave stations with a few records that are in no trace. One hash for a whole range would then be unverifiable. The last four records of each range therefore have their own entries.

## The simulator's disks

All disks share one copy of each log, which the speaker's captures fill. A disk keeps the set of offsets that it wrote, and each byte that differs from the copy. A read of anything
else fails the run, so a station cannot get bytes that it never received. Equations are shared through a small cache by content. 101 stations with a lesson of 250 MB took 1.4 GB, in place of 25 GB.

## What we got wrong

The first metrics counted only the time in which a speaker held its slot. A simulated outage of the uplink of 60 s then showed nothing missing, and was "repaired" in 19 s.
The only sign was that stations had missed 725 kB where 5,600 were expected. Beside a repairer, the speaker had heard that its slot was free, given up its grant, and captured nothing for 55 s.
The metrics now count that time as missing, and the report lists the missed bytes of each outage.

The first runs also found that a turn's first page was withheld for good on a clock with a negative origin, and that [the share of the slot](lesson-share.md) was both too small and too costly.
