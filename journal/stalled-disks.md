# Stalled and failed disks

## Problem

Opening a screen file on a slow disk cost every campus 1.9 s of speech, because its type was read under the driver's lock. With a stalled state
directory a deck could not be closed and a station did not start. A stalled files directory showed no problem, and a full disk's problem outlasted it.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How is a stall noticed? | Each operation is registered, and is stalled after five health checks. | Its age by the clock, which a paused process would blame on the disk. |
| Who writes state? | A thread that exists only while a write is not stored. The newest write replaces older ones, and is retried each second. | A permanent thread, which every listener would pay for. |
| What if the read at the start is late? | The station starts, and stores nothing until it has merged the old content. | Writing at once, which would destroy what the disk held. |
| How are deck commands ordered? | Each loads without a lock and fails if a later one was applied first. | The one lock that they shared, behind which a stalled save blocked closing. |
| Where do renderers read a PDF? | From a snapshot in memory, of up to 256 MiB. | The file: an idle renderer exits, and its successor found a stalled disk or a half-written export. |
| What makes a file a received one? | Its inode, size and change time, and its hash once those change. | The hash alone, which reads 4 GiB for a download. The metadata alone, which a restored backup changes. |

With 1 s for each open and read, the longest gap in the speech is now 13 ms.

## What remains

`--trace-file` omits no record, so its disk can stall a station. The key and configuration files are still awaited at the start, and a recording at the exit.
A directory of images has no snapshot, so its unprepared pages wait for their disk behind a placeholder.
