# Choosing the PDF renderer

## Problem

`hayro` hid the text under a highlight, dropped Russian letters of a font that was not embedded, left out ink and notes, and drew
content that a viewer hides. None of it caused a warning.

## Method

The corpus is the first two pages of 1,124 files in pdf.js's `test/pdfs` (commit 5d810f2d1), without 12 that came from fuzzers and crash reports.
Each page was fitted to 1920x1080, halved and blurred over 3x3 pixels. Two pages *differ* if more than 0.05% of their pixels lie over 48 levels
outside the range of the other's 5x5 neighbourhood. The references are `pdftoppm` 22.12 and the PDFium of pypdfium2 5.16.

## Options

| Renderer | In Debian | Differs from both references with no message | CPU ms a page: Beamer, screenshots, ordinary, dense |
|---|---|--:|---|
| `hayro` 0.10 | Built in | 84 of 1,188 | 11, 17, 9, 31 (wall time) |
| PDFium | No package of its own | A reference | 6, 21, 5, 27 |
| poppler's cairo backend, as a library | Yes | 36 of 1,184 | 2, 36, 1, 21 |
| poppler's Splash backend, as a library | Yes | A reference | 29, 71, 13, 60 |
| The same in four bands on four threads | Yes | Not compared | 16, 63, 9, 62 (wall time) |
| **`pdftoppm`, which is Splash, once for each page** | Yes | 0 of 1,183 | 49, 87, 38, 93 |

The last row's 0 shows only that Lectern passes the picture on intact, since the renderer is one of the references. The two references differ from each other
on 178 pages, 119 of them with no message from poppler. In a model's reading of the 80 largest, many are link borders, form fields and substituted fonts,
and each renderer has real faults: poppler's are in some soft masks, JBIG2 modes and Type 3 fonts.

PDFium is the fastest, but a campus would get neither it nor its security fixes from its distribution.

**Wrong guess: cairo.** It has a C interface and is the fastest on text. It lost a large JPEG and a Hebrew font, blended groups differently, and took over 12 s on two pages of shadings.

The library would save about 20 ms a page. It has only a C++ interface and is under the GPL, and a station would have to load it by hand to keep it out of a listener's memory.

## Speed

While pages are requested in order, the next two are drawn during the encoding. Means per page from `measure_deck`, three alternating runs on six cores of a busy host, `hayro` first:

| Deck | kB | dB | Wait for the picture, ms | Encoding, ms | A new process draws one page, ms |
|---|---|---|---|---|---|
| Beamer | 27.5, 27.0 | 47.8, 47.8 | 8 to 12, 8 to 11 | 25 to 53, 31 to 42 | 30, 75 |
| Screenshots | 42.4, 43.2 | 46.3, 46.4 | 16 to 17, 17 to 18 | 30 to 37, 41 to 46 | 41, 117 |
| Ordinary | 45.5, 44.8 | 46.5, 46.5 | 8 to 12, 11 to 13 | 46 to 51, 49 to 56 | 31, 73 |
| Dense | 199.4, 191.6 | 42.2, 43.3 | 28 to 31, 16 to 17 | 224 to 245, 261 to 270 | 60, 154 |

So a deck is prepared about as fast, with 17% to 90% more CPU time. A jump to a page that is not prepared takes 40 to 95 ms longer.

## Warnings

**Wrong guess: poppler reports missing fonts.** It substitutes a font and leaves out a glyph in silence, and complains of fonts that it then draws correctly.
`hayro`'s parser and interpreter therefore stay, without its rasterizer, and check the text while poppler draws. Of the corpus, 129 pages warn: 39 of a
font, 16 of glyphs, and the rest with poppler's own message or of damage. 11 more pages are refused with a cause. No page of the four decks above warns.

The check asks fontconfig for the substitute, as poppler does, but not with the same pattern, so it can warn of a character that is drawn.

## Placeholders

A turn to a page that took seconds left the old page on air. The placeholder is itself a generated PDF, so it needs no second way to draw text.
It is sent after 0.6 s, because a dense page that is not prepared takes about 0.4 s. The page then has the capture time at which it is ready, since the placeholder precedes it.

A placeholder alone was not enough: a second turn waited behind the first page, so its placeholder stood for a page that was not being rendered.
The renderer is now ended when the placeholder of another page is due. Ending it at every turn would show nothing while turns are faster than pages.

On six real stations in `rain`, five turns among pages that each took several seconds gave four placeholders and no violation, sent ahead and live.
