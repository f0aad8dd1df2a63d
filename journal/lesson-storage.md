# The lesson on a disk

## Problem

The recorder wrote what the station played, once. An outage was a gap for good, a late start was not listed at all, and eleven
journaled bugs came from guessing which seminar and which clock a file belonged to. Repair delivers a turn's bytes minutes late and
in any order, so it needs storage that takes writes anywhere, survives a power cut, and works on the FAT or exFAT of a USB disk.

## The logs

Only the chosen options were built.

| Option | Verdict |
|---|---|
| One sparse file for each log | FAT and exFAT fill the space before a write with zeros: 600 MB for a station that joins an hour late. FAT32 ends at 4 GiB. |
| Append extents to one file, with an index in memory | One synchronization for everything, but the index grows with the lesson, and a start has to scan it. |
| **Segments of 8 MiB, each byte at its offset** | At most 8 MiB of zeros, and a read needs no index. |

| Record of the held ranges | Verdict |
|---|---|
| Scan the records' checksums at each start | It reads the whole day, and the engine also writes solved bytes that it has not verified. |
| A journal of ranges | Written first, and dropped: held ranges can also shrink, and the engine has more state than ranges. |
| Write and rename | Three synchronizations, it needs free space, and a rename on FAT is not atomic over a power cut. |
| **Two files, overwritten in turn, with a sequence number and a checksum** | One synchronization. A test tears the newer one at every byte. |

The engine's interface has a synchronous commit. On a card whose synchronization takes 150 ms, a presenter's 50 ms queue of repair would run
dry at each one. The commit therefore only hands the state to the recorder's thread. If that thread's synchronization fails, the kernel may have dropped
the pages, so the engine is discarded and built again from the stored states. The same path handles a deleted directory and a disk that is mounted late.

## The files

| Option | Verdict |
|---|---|
| Keep the live recorder, and add a second writer for repaired turns | Two writers that must agree, and all the old guesses stay. |
| Wait at each gap until it is repaired | A kill would lose the wait, and without repair it never ends. |
| Truncate to the first gap, and write the tail again | The least writing, but an export or a player that has the file open would read other bytes than it indexed. |
| **One writer that reads only the logs. A second instance of it catches up under a temporary name, and is renamed over the first.** | The first file of a turn, a restart, a deleted file and a repair are all that one case. |

A fade's repair waits for the end of the turn. An outage's is written during the turn, but at most once in a tenth of the turn's length, which bounds
the extra writing at ten times the stream's rate in a storm. A count of repaired bytes cannot be the trigger: fades alone reach any threshold, again and again.

The log made these needless: the queue that reordered late audio, the reads from the playout buffers, the detector of seminar ends, the redating of files, the
alignment by audio hashes, the grouping by titles, and the rescue through shared memory.

The whole rescue at the exit was deleted at first, because repair would bring those frames. A review showed that it does not after the seminar, at a lone recorder, or for a speaker's own turn.
It is back, and simpler: the inputs that are not yet durable go to one file in the state directory, and the next start queues them again.

Files are dated by the speaker's wall clock, so every campus gives a turn the same name. That clock may be wrong by years, because a campus has no network.
The offsets between the speakers' media clocks therefore place the turns, and only one wall clock dates a seminar.

## Wrong guesses

- Merging the three logs by capture time was expected to order the screen's frames. A slide enters the base log when it is encoded, behind later sound, so a moving
  frame that follows it could be read first. A frame whose index is not the next one now yields to the base log for 1 s.
- A joiner gets the current slide under an offset that the writer may already have skipped. Waiting for a rewrite would have left a killed station's file without it.
- A picture that came too late for its position was taken as a sure sign that a rewrite would do better. A test with arbitrary records took 173 s, because some logs drop
  the same picture each time, and were rewritten without end. A rewrite now needs new bytes.
- A replacement was assumed to have all that its predecessor had. But the engine starts without the turns that are older than a day, so after a step of the clock it would have replaced
  a turn's file by one with only the new part. Files are now kept whenever the held ranges shrink.
- A copy was recognized by its turn and its date. With the speaker's clock, two campuses' files have both in common, and the shorter one would have been skipped. Files now have a random ID.
- An export opened its files by name for each read. It now keeps them open, because repair may replace one meanwhile.
- The quota was expected to protect the disk. It never deletes the running seminar, and a disk may be smaller than it, so recording also pauses at a reserve. Deleting
  to keep that reserve was rejected: another program's runaway file would then cost every lesson.

## Measurements

[Performance](../docs/performance.md#recording) has the costs. Of the 0.5% of a core that recording adds, the lesson thread takes 0.2 and the recorder's 0.2.
The recorder reads each byte of the logs once, from the page cache, and once more for each replacement. A 60 s outage in a turn of 270 s led to two replacements, and rain alone to one.

The recorder alone, fed a synthetic turn of two hours with 360 gaps as fast as it could take it, grew by 0.3 MiB from the first minute to the last.
Replacing that file of 763 MiB took 6.4 s, and 3.0 s of a core, from the page cache.

The model had predicted 17 to 44 MB of reads for a gap of 200 ms. Cuts of 200 and 500 ms left no gap in the logs at all, because the live stream's own repair and its copies of the
sound arrive in time for a log, though not for playing.

The first real runs ended with up to 134 ms of sound and 40 kB of camera missing: the last frames before the release, which nobody was left to repair.
That is why a speaker owes repair after its turn.
