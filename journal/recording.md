# Recording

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

The duration in the header is rewritten with each cluster, so a crashed file and a closed one are the
same and there is no finalization code to get wrong.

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

The recorder cannot know that a slide is still current until later media arrives. Repetition stops 1 s
before the present, which keeps the tracks interleaved, and a later slide is moved behind the repetitions.

## Wrong guesses

- Timestamps were first forced to increase within a track. RTP input with B-frames passes through
  bit-exact, so blocks now have a decode order and a separate presentation time.
- Players were expected to show the first video track. ffplay and VLC both opened the camera, because
  `FlagDefault` is 1 unless it is written.
- A deleted file was expected to cause a write error. Writes succeed, so the link count is now checked.
