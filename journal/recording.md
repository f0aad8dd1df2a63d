# Recording

The writer now reads the lesson's logs, as [The lesson on a disk](lesson-storage.md) explains. The sections on late audio and on the end of a seminar describe what that replaced.

## Problem

A recording must be playable after SIGKILL or a power cut, hold speakers whose tracks and picture
sizes change, and never be re-encoded.

## Options

Only the chosen one was built. The others were rejected on their formats' properties.

| Option | Verdict |
|---|---|
| MP4 | The index is written last, so a crash loses everything. |
| Fragmented MP4 | Survives a crash, but each sample needs its duration, and a slide's is unknown until the next one. |
| One file for the seminar, with 12 tracks | Players mix no audio tracks, and tracks that stay empty have no codec parameters. |
| **Matroska segment of unknown size, one file per grant** | Blocks have only a timestamp, so a gap costs nothing. |

The duration in the header is rewritten with each cluster, so a crashed file lacks only its index.

A picture size change stays in the same file, because a dragged window would otherwise make ten files
a second. A new track cannot, so it starts a file that repeats each stream's current reference chain.
The same mechanism restarts a recording after a full disk.

## Static slides in VLC

With one frame per slide, VLC 3.0 was black for 23 of 31 s and never showed two of four slides. Its
decoder holds back one frame per thread. ffplay was right, and the tests used only ffprobe.

| Option | Verdict |
|---|---|
| Repeat the keyframe every second | Files made that way with ffmpeg play. It needs five times the keyframes, and H.264 forbids consecutive keyframes with one `idr_pic_id`. Not built. |
| Non-reference skip frames | They leave the decoder's state alone, but `pic_order_cnt_type` 2 forbids two in a row. Not built. |
| Skip frames, and a rewritten `frame_num` in the next slide | It would change received frames. Not built. |
| **Skip frames at 10 frames/s, and the keyframe every 5 s and before a delta frame** | In a 2 min recording of 1920x1080 slides of 30 s: 1 MB an hour of skip frames and 41 MB of keyframes, beside 8 MB of received frames. |

A skip frame brings its own CAVLC parameter set, so it needs no arithmetic coder and follows any encoder.
VLC with 6 threads now shows 7 of 7 pictures within 20 ms of their times. With repetition removed it
showed 5, in two bursts.

Repetition stops 1 s before the present, which keeps the tracks interleaved, and a later slide is moved
behind the repetitions.

At first only a later frame of the grant advanced the repetition, so a 15 s turn with nothing but a static
screen gave a file of 0.001 s.

| Option | Verdict |
|---|---|
| Repeat while the slot is held | It would invent up to 6.8 s after a speaker's crash. Not built. |
| Repeat at each health check, up to 1 s before it | The check and the write each add 0.5 s, and the frame grid 0.2 s: 2.2 s missing after SIGKILL. Not built. |
| **The health check passes on the receiver's screen age, and each write repeats up to that confirmation** | The worst case stays 1.7 s, and a station that does not record runs none of it. |

## Closing a file

A file was closed only when another grant used its slot, so the last one of a seminar kept its disk busy.

| Option | Verdict |
|---|---|
| Close when the floor view loses the grant | An outage above 6.8 s looks the same, and must continue in the same file. |
| Open for each write | The disk could be unmounted in the middle of a turn, and a renamed file would be split. |
| **Close after 2 s without a write, and reopen** | One rule covers a release, a crash and an outage. |

The reopened path must have the same length and modification time. An inode number is no identity: ext4
reuses it, and FAT does not keep it.

## Disk faults

A slow disk was reported only when the queue overflowed, after about 2 min of one speaker. The writer now
publishes the enqueue time of its oldest unsynchronized frame before each disk operation, and an age above
the promised 2 s is the problem. A check that follows a pause of the process is skipped, because frames age then too.

An unwritable directory used to end the station at its start, which cost a campus the live seminar. Only
`ENOTDIR` and an invalid name still do. `EACCES` and a dangling symbolic link look like wrong settings, but
are also what a disk that did not mount causes. The first probe runs on the writer thread, since `mkdir` blocks on a
stalled disk. A probe every 2 s keeps a fault listed between turns.

The directory is created before each file. Refusing when its device number has changed would keep recordings off an
unmounted disk's mount point, but not at the start, and the number changes when a disk is plugged in again. The
mount point's permissions do that job.

A problem is logged whenever its message changes, so the exact count of dropped frames would be logged twice a
second. The message has one significant digit, and `/metrics` the exact count.

## The index

At first there was no finalization at all, so a finished file had no Cues, without which some players cannot seek.
Closing now appends them, synchronizes, and then replaces the first bytes with the segment's size and a SeekHead. Those
bytes are in one sector. Reopening after an outage does the reverse. Cues rewritten with every cluster were not
built: they grow with the file, and a power cut during the rewrite would damage it.

## Conformance

Nine tests were written against the specification and x264's options, and all failed on the earlier code. Besides
the missing Opus elements and Cues they found: an SPS with a trailing byte, a truncated VUI or too low a level cost the
track without a report; a chain was cut after 1,024 frames; cluster timestamps could decrease; High profile lacked the
last four bytes of its configuration record; a static slide with picture order count type 0 was not repeated; and a
repeated keyframe could share its `idr_pic_id` with the next one. B-frames, interlacing, 10 bits and slices were right.

## Pointer, focus areas and outages

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A second file | A turn would no longer be one file to copy, and the two could disagree after a power cut. |
| A metadata or subtitle track | Programs that copy all tracks to MP4 would meet one that MP4 cannot hold. |
| `Tags` between clusters | RFC 9559 defines them for live streams, but demuxers show them as the file's metadata. |
| SEI messages | They change received frames, and a turn may have no picture. |
| **JSON in `Void` elements** | Every demuxer skips them, and they share the write of their media. Remuxing drops them. |

Outages are stored and not derived from gaps, because a static screen is repeated across them and a speaker may
switch every source off.

## Changes of codec

A screen is H.264 while it is still and AV1 while it moves, and a Matroska track has one codec. Only the chosen option was built.

| Option | Verdict |
|---|---|
| A new file at each change | A lecturer who scrolls every 20 s leaves 720 files in two hours. |
| One screen track for each codec | A player shows one of them, and freezes during the other. |
| Always transcode the screen | One file, but a film costs a core for its whole length, five times the disk space and 0.6 to 1 dB. |
| **Transcode the first 15 s of motion, and then start a file** | Scrolling stays in one file. After 20 s of a film the recorder took 2.2% of a core, against 0.8% for a listener. |

A screen that moves within 3 s of its first frame is not transcoded. Two such screens took a recording station with 500 viewers to 266 MiB.

A camera changes its codec only if its sender is too slow, so it always starts a file.

Reference chains of 2.5 s broke two assumptions. Frames older than 2 s were moved forward before their timestamps were smoothed, which would leave
a joiner's camera out of sync. And the chain that starts a file took more milliseconds than the interval to the next frame.

## Late audio

Holding every frame for the repair time would always add it to what a power cut costs. Frames wait only behind a gap in the audio, and pictures wait with them, which
keeps the tracks interleaved. Ten recording stations in `rain` for 75 s, each ended by SIGKILL:

| Beside the camera | Missing audio | Missing camera frames | Missing end |
|---|---|---|---|
| A deck | 11 of 76,451 | 13 of 22,997 | 0.4 to 0.8 s |
| A film in AV1 | 12 of 76,433 | 28 of 23,024 | 0.5 to 0.9 s |

Live, a station in `rain` loses about 1.6% of the audio.

## The end of a seminar

Seminars were divided only by breaks and titles, so a question after the end joined the seminar and outdated its video.

| Option | Verdict |
|---|---|
| Append an event to the last file | After 45 idle seconds that changes a file whose video may exist. |
| A marker file | It is lost when only the recordings are copied. |
| **An event in the files that the end closes, and one in every later file** | Either is enough to divide them. |

Recording a lecturer who stays on air after End seminar would leave a seminar of a few seconds as the newest, which `lectern export` selects by default.

## Wrong guesses

- Timestamps were first forced to increase within a track. RTP input with B-frames passes through
  bit-exact, so blocks now have a decode order and a separate presentation time.
- Players were expected to show the first video track. ffplay and VLC both opened the camera, because
  `FlagDefault` is 1 unless it is written.
- A deleted file was expected to cause a write error. Writes succeed, so the link count is now checked.
