# Rendering and encoding a deck

poppler has since replaced `hayro` as the renderer: see [Choosing the PDF renderer](pdf-renderer.md).

## Problem

A lecturer had to export a PDF as images, and the browser then uploaded each slide as 8 MB of pixels when it was shown. The deck
was lost on a reload, nothing could be sent ahead, and slides were encoded for speed at 40 dB, with a faint grid on white.
Opening PDF files brings a new risk: a file of 400 bytes can ask for 100 GB or run for ever.

## Where the work runs

| Option | Result |
|---|---|
| pdf.js in the browser | Not built: the deck would again die with the tab, and `--screen-input` would have no renderer. |
| `hayro` on a thread of the station | Kept only for tests and the simulator (`Isolation::None`). A failed allocation aborts the process, and a thread cannot be stopped. |
| `hayro` in a child process | The default. The child sets `RLIMIT_DATA` and two interval timers on itself, so the parent needs no timeout logic. |

The time limit counts processor time. A wall-clock limit would refuse good files on a busy host, so the one that remains, 60 s,
only causes a retry.

Refusals through `PUT /api/deck`, one run each on a busy host:

| File | Time |
|---|--:|
| 300 MiB | 1 ms, from its `Content-Length` |
| 200 kB of a real deck overwritten with zeros | 22 ms |
| A PowerPoint file from Impress | 47 ms |
| AES-256 with a user password | 63 ms |
| Six nested run-length filters | 1.3 s, at the memory limit |
| Forms that draw each other 30^9 times | The 10 s limit |

**Wrong guess: one low priority for all workers.** At nice 10 and a load average near 90 on 32 cores, turns just after opening a deck
took 0.4 to 3.5 s. The page that the audience waits for now has its own worker at nice 2, and only work ahead runs at nice 10.
Thumbnails and the presenter's own page are split in the same way.

**Wrong guess: the library reports damage.** It rebuilds a truncated file, drops unreadable pages and draws a corrupt content stream
as a blank page, all without an error. Three checks were added: the end marker, the declared page count and each content stream's
checksum. They raised nothing on the undamaged files below and two pdfTeX manuals. Damage inside a font or an image can still go unnoticed.

A first design stored every encoded page in a temporary file. It was dropped before its first use, because the protocol keeps a bounded
window of pages and asks for the next one that it lacks.

## Fidelity

A model compared the pictures of nine pages with poppler's: from LibreOffice Impress and Chromium (CJK, Arabic, Hebrew, emoji, transparency),
Ghostscript, a public deck of screenshots, the generator, and a file with five fonts that were not embedded. One was rotated, and all were joined under an
owner password. They matched, except that a missing serif CJK font becomes Noto Serif here and a sans face in poppler.

## Bytes

Time matters little ahead of the turn, so each page gets a search for the coarsest quantizer that reaches its target: two estimates
from a 6% sample, then whole frames until the choice stands. No page borrows PSNR from another.

| Deck | Pages | Mean kB | Mean dB | Render ms | Encode ms, with any preview |
|---|--:|--:|--:|--:|--:|
| A public Beamer deck | 89 | 27.5 | 47.8 | 9 | 30 |
| A public deck of screenshots | 15 | 42.4 | 46.3 | 16 | 34 |
| Generated, ordinary | 8 | 46.7 | 46.7 | 14 | 58 |
| Generated, dense | 3 | 199.8 | 42.2 | 40 | 274 |

The Beamer deck is above its target because the quantizer stops at 30, where text on a sparse page is still clean.

We expected slower decisions to save 5 to 10%. Each change by itself, as mean kB and dB (half of the Beamer deck):

| Change | Beamer | Screenshots | Ordinary | Dense |
|---|---|---|---|---|
| None: lambda factor 0.6, 4 Intra 4x4 modes coded, 4 slices | 26.5, 47.9 | 42.4, 46.3 | 46.7, 46.7 | 199.8, 42.2 |
| Lambda factor 0.3 | 27.0, 48.2 | 43.2, 46.5 | 46.5, 46.5 | 206.3, 42.3 |
| Lambda factor 0.42 | 26.6, 48.0 | 43.0, 46.6 | 46.1, 46.4 | 197.2, 42.0 |
| Lambda factor 0.85 | 26.5, 46.9 | 43.6, 46.6 | 46.5, 46.4 | 198.8, 42.3 |
| All 9 modes | 26.5, 47.9 | 42.4, 46.4 | 46.6, 46.7 | 199.9, 42.3 |
| All 9 modes, with no pruning | 26.3, 47.8 | 42.5, 46.4 | 46.5, 46.6 | 200.4, 42.3 |
| 1 slice | 25.9, 47.9 | 42.0, 46.4 | 45.9, 46.7 | 199.3, 42.3 |

Nothing gains more than 2.3%, and one slice gives up the parallel encoding of a page that a turn waits for. None was kept. The large gain
that remains is prediction from another page, which would make a jump depend on two objects.

The grid needed no change of its own. At these quantizers, a picture whose contrast is raised 17 times shows small patches beside text
and clean white elsewhere. A test counts the white macroblocks that decode darker.

## The console

- The presenter's own page is a JPEG preview from its station, laid over the echo. It appears at once and needs no downlink. The pointer and the
  focus areas still belong to the echo's scene, so they are hidden until the two agree.
- Previews load one at a time for each size, because a turn must never wait for one of the browser's six connections.
- Only the thumbnails in view exist, because the guard against slips measures every button at each render.
- A restored deck is a possible leak: the next lecturer presses **Request floor** and airs someone's slides. So a release takes the deck out of the next
  request, the **Slides** button never resumes an old deck, and a restart restores nothing older than a day.

From a key press to the drawn pixel at another station, on a clear channel of 270 ms, the medians of 11 turns were 346 and 371 ms in two runs on a
shared 32-core host (load average above 100 in the second). Two more runs failed the test's 450 ms: the one with a single low priority above, and one
at 708 ms beside a load average of 600. The browsers decode and draw without a GPU. The time above the channel's delay has not been broken down.

## Memory

One station off air, with the peak resident size of the station and of its largest worker:

| Deck | Pages encoded ahead | Station | Worker |
|---|--:|--:|--:|
| 500 ordinary pages | 500 | 81 MiB | 34 MiB |
| Then 504 dense pages, with a jump to page 450 | 152, and 10 more in the next 25 s | 103 MiB | 43 MiB |
