# Joining sooner

## The problem

A station that joins a deck waited 1 s for its first page, which takes 120 ms to send, because the page was repeated once per 1.1 s. The join's p99 was 1.5 to 1.7 s, and that is the camera's:
an AV1 chain lasts 3.2 s, and a joiner must solve for all of it.

## Options

All figures are simulated: one speaker with a real camera clip in `rain`, a turn every 5 s, 60 joiners, and the mean of three or four seeds. Cells are the median first screen and the join's p99, in ms.

| Variant | Beamer deck | Screenshots | Dense deck | Cost |
|---|---|---|---|---|
| Before | 999, 1,477 | 999, 1,461 | 1,135, 1,620 | |
| One transfer of the page per 250 ms | 386, 1,170 | 408, 1,237 | 474, 1,316 | The dense deck is never delivered ahead: 35.4 dB for 43.4, and a screen p99 of 519 ms for 384. |
| The same, with 60% of the idle packets for video repair alone | 390, 1,127 | 428, 1,194 | 551, 1,310 | The Beamer deck's p99 rises to 471 ms too. |
| The page takes the packets that were left over, combined with video repair | 411, 1,280 | 575, 1,319 | 1,139, 1,615 | None measured |
| **The same, and the carousel has 20% for 35%** | 341, 1,210 | 459, 1,263 | 1,115, 1,600 | A slower carousel, so the default does this only after every page has been sent. |
| One transfer per 350 ms, and a camera keyframe every 1.6 s | 460, 823 | | | Video loss of 1.00% for 0.61%. |

A packet that combines the page with video repair serves a joiner and a station in a fade at once, so the leftover packets were free.

A join p99 of 1 s needs shorter chains. Beside a film, keyframes every 1.6 s gave 1,390 ms for 1,659, and every 1 s gave 1,334. They raised the screen's p99 from 550 to 585 ms, and video loss from 1.17% to 1.3% and 1.4%.
Every listener pays that all the time, and a joiner gains once, so the chains stay. To try it, lower `chain_duration` in the codec's profiles.
