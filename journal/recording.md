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
| **Matroska segment of unknown size, one file per grant** | Blocks have only a timestamp, so gaps and static slides cost nothing. |

The duration in the header is rewritten with each cluster, so a crashed file and a closed one are the
same and there is no finalization code to get wrong.

A picture size change stays in the same file, because a dragged window would otherwise make ten files
a second. A new track cannot, so it starts a file that repeats each stream's current reference chain.
The same mechanism restarts a recording after a full disk.

## Wrong guesses

- Timestamps were first forced to increase within a track. RTP input with B-frames passes through
  bit-exact, so blocks now have a decode order and a separate presentation time.
