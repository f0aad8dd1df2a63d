# Past seminars and files in the console

The problem: a station that carries a live seminar must also make, play and hand out videos of gigabytes, and serve a handout to a
hall that is watching. None of that may cost live media, and a station that uses none of it may not get heavier.

## Where an export runs

| Option | Result |
|---|---|
| A `SCHED_IDLE` thread in the station, as `ExportOptions::is_low_priority` offered (commit 0f0f3e3) | Rejected by reasoning, not by measurement. Such a thread shares the allocator and the address-space lock with the real-time threads, and gets 0.3% of a busy core, so it can hold either for a long time. Its index of every frame would also stay in the station's heap. |
| A worker process, `lectern export-worker` | Chosen. It shares no lock, and the kernel ends it first without memory. Closing its standard input cancels it, so a killed station leaves no worker and no temporary files. |

The price of idle priority is real: at a load average of 70 on 18 cores, tests that export 5 s of video took 49 s. The tests
therefore wait for up to 10 minutes.

## A stale video

A seminar has no recorded end. It continues after a break or an outage, under the same ID. File times would change with a
copy, and a hash would need a full read, so a video is named after the sum of its recordings' lengths, which every further write changes.
The player's URL has that number too, so ranges of two videos are never joined. Only videos of a smaller sum are deleted, because one
of a larger sum may be the last copy of a deleted turn.

## Listing while recording

`Catalog` read a changed file whole unless it had an index. With the panel asking once a second, that would have been the whole
live recording every second. A growing file is now read once, and its duration follows its modification time. Freezing the
duration instead would have been wrong: a guest's turn 20 minutes later would have formed a finished seminar of its own.

## Dropping a file

A PDF file may be a deck or a handout, and the wrong guess puts it on air. Two drop zones side by side leave the header, the footer
and a near miss ambiguous. One rule replaced them: while Files is open, every drop is a file to send, and a dialog confirms it.

**Hand out** beside the slide buttons overflowed under an open panel at 800 pixels, and wrapped the focus tools at 1366. It is hidden
while a panel is open; the Files panel has its own.

## Downloads of a hall

The station's processor is not the only shared resource: 30 students on one access point would fill it with one handout. A fixed cap
is too high for them or too low for 500, so the shared rate grows with the number of viewers. Two threads read the disk, where one
blocking task for each download could have started 500.

The students' links first had the attribute `download`. The browser test failed in two of four runs under load, the slow ones: after 30 s
the page's connection had closed, and Chromium cancels such a download on a new connection with a self-signed certificate, even one
that the user has accepted. A plain link that opens a tab works.

## The demo

Its stations exchange files, but none records. Its seminar never ends, so it would never have a video, and it would write about
a gigabyte an hour to the temporary directory.
