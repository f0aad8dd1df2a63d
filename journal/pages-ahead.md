# Pages ahead

## Problem

A slide was encoded and sent when it appeared. That took 335 ms at the median and 505 ms at p99 on ordinary decks, and
527 and 1,390 ms on a deck of dense text, scans and photographs, at 41 and 38 dB. The limit for one packet is the
hop plus the rest of a fade: 271 and 396 ms. The targets were 285 and 420 ms at 46 and 42 dB, with at most 1.8% video
loss, for late joiners too.

## Method

**All figures are from `lectern simulate` unless marked.** The scenario is `standard-deck.toml` with 45 stations, 15 of
which join late, so a third are joiners as in the full one. The dense deck is `lectern generate-deck dense
--page-count 30`: 200 kB a page at 42.2 dB and 8 MB with previews. Rules were tuned on seeds 1 and 2.

One uplink fade moves a run's p99 by 50 ms, which at first looked like a fault of the design: seed 1 gave 448 ms on
every deck. So the checker now reports `screen_delay_floor_p99_ms`, the delay that the run's fades alone impose. It was
445 ms for that seed.

## Roofline

Video and its protection leave about 245 packets a second, all of which were repair. A dense deck needs 116 of them for
joiners (two previews and one full page within 3 to 5 s) and 70 more to deliver 5 MB a minute. Taken from video, that
cannot meet 1.8%.

The way out is the one that gained most in [repair scheduling](repair-scheduling.md): add the page's symbol to a video repair
symbol. Almost every station has one of the two terms, so the packet serves both kinds.

## Each step by itself

Dense deck, seed 2, whose floor is 371 ms. Each row removes one thing from `86e1fef`.

| Without | p50, ms | p99, ms | Video loss, % | Longest join, ms |
|---|--:|--:|--:|--:|
| Nothing | 273 | 374 | 1.80 | 2,151 |
| Combined packets | 273 | 377 | 4.05 | 1,347 |
| Previews | 280 | 942 | 2.78 | 2,219 |
| Copies of the turn every 4 ms (50 ms instead) | 273 | 375 | 1.77 | 2,148 |
| The second burst of a delivered page | 273 | 373 | 1.67 | 2,251 |

Combining is the largest gain, and it costs joiners 0.8 s, because they need a whole window of video first. Dense
copies gain only 1 ms here, since video repair covers the turn too. They are kept for speakers without a camera, whose
slot has no such repair.

The second burst serves only stations that lack the page, so it was measured on those: 24 stations that have listened
for 3.1 s when the speaker jumps to a random page. Cells are p50 and p99 in ms. "Live" is the same deck with `is_live`.

| Second burst of a delivered page | Ordinary deck | Dense deck | Video loss above |
|---|---|---|--:|
| None | 339, 1,754 | 381, 1,663 | 1.80 |
| Before video up to 44 packets, else none | 339, 544 | 382, 1,538 | 1.87 |
| Before video up to 32 packets, else in all idle packets | 339, 586 | 382, 964 | 1.88 |
| **The same in every other idle packet, with 30% repair in place of 25%** | 339, 631 | 381, 1,027 | 1.80 |
| Live | 313, 337 | 457, 1,020 | |

A station that was in a fade lacks video and the page, and no combined packet helps it. That is the 1.7 s. A lacking
station still gets an ordinary page later than a live one, which is predicted from its predecessor. It gets a dense
page sooner, but as a preview: the mean was 32.5 dB, where the live pages had 37.4.

On real processes, with 150 stations for 60 s on a busy host, the median was 288 ms against the simulator's 273. A
listener's read batch of 20 ms accounts for 10 of those, so it is 12 ms while a deck is shown.

## What failed

- **The carousel before the next page's full frame.** Joiners then showed previews for minutes: 40.4 dB, against 42.1.
- **No page after the last.** With the carousel slowed by the rule above, the one turn from the last page to the first
  raised p99 to 500 ms. The first guess was that the next preview came too slowly, and speeding it up changed nothing.
- **The joiner's pages before the carousel at all times.** After a minute per 5 MB, jumps in a dense deck had a p99 of
  619 ms at 37.8 dB, with a floor of 408. Previews first, and the carousel's share once a page has rested for 6 s, gave 409 ms
  and 41.9 dB.
- **No first burst for a delivered page.** It saved no video, since that burst is combined, and p99 rose to 632 ms.
- **A first burst that yields to video.** No gain in video loss, and 150 ms more for a station that lacks a dense page.
- **Always combining the shown page.** Two kinds of joiner never got a whole window of video, and so no page: one beside a
  blind predecessor's collisions, and one whose speaker turned a dense page every 0.3 s. The sender now leaves the page uncombined while its
  echoes show collisions, and finishes an uncombined burst although its page has been replaced.

Not built: a preview that is the base layer of the full page, which would save up to a quarter of a dense deck, and
elimination over video and pages together, which would let a joiner use combined packets at once.

## The refresh of the current page

Three of 1,800 random scenarios broke `screen_freshness` by up to 0.12 s, all with a deck, at a station that lacked the page when an outage
ended. The promise leaves 2 s, of which the hop and a hold-down take up to 0.7 s, and a transfer took 1.4 s. It now takes 1.1 s. On those three
scenarios with 24 seeds each, failures fell from 4 to 0.

One scenario in 20,000 still failed, after an outage of the *uplink*. There the hop counts too: 0.3 s, about 0.7 s for a window of video, and the transfer.
`deck-after-outage` shows it as a longest join of 1.97 to 2.05 s over six seeds. A transfer of 0.9 s did not cure the failing seed, and cost a dense deck 0.1 dB.
The sender sees such an outage in its echoes, so a gap of over 230 ms now counts in full towards the loss rate that leaves the page uncombined: 1.36 to 1.42 s.

## On real processes

Five seeds of each deck on an idle host (bc4c421; `docs/performance.md` has the table) gave p99 within 10 ms of the fades' floor, and a median 8 ms above the
simulator's, which leaves out the request and the listeners' read batch. The camera lost 1.10% to 1.14% beside ordinary decks, against a target of 1%.

The same runs alternated the live scenarios with 0.2.0. Video loss and slide quality improved, but screen p99 rose by 7 to 52 ms, a listener's memory by
6 MiB and its CPU time by about a seventh. We have not separated the causes: the sharpening keyframe, longer camera groups, and a larger program.

## Dense decks on a small host

Four dense decks with 150 stations on 8 or 9 cores gave a p99 of 1,616 ms, and four of five runs failed. With 50 stations on 10 or 11 cores, the same seeds gave 421 ms and passed.
We take that for a lack of CPU time, and 150 stations on an idle host of 32 cores then passed six runs of six, with 393 ms, 42.4 dB and 1.54% of video loss (bb8cd4d).

## A page that does not wait for video

Two of another 12,000 random scenarios broke `screen_freshness`, by 8 and 34 ms, at a station that lacked a dense page and video after its own outage.
Both earlier fixes had shortened one of two waits that add up: about 0.8 s for a window of video, and then 1 s for the page. Four senders, 18 stations, 120 s,
seeds 11 and 12; the last column is 30 stations that restart at 5% loss.

| Variant | Beamer: video loss, % | Dense: video loss, % | Dense: PSNR, dB | Longest join in rain, ms | At 5% loss, ms |
|---|--:|--:|--:|--:|--:|
| Before | 1.14 | 1.51 | 42.4 | 2,034 | 1,781 |
| The shown page's refresh is never combined, and takes 1.5 s | 1.26 | 2.01 | 42.4 | 1,687 | 1,482 |
| **The shown page is combined with the expiring frame alone** | **1.16** | **1.62** | **42.4** | **1,768** | **1,533** |
| All urgent pages are | 1.16 | 1.69 | 42.4 | 1,764 | 1,411 |
| All pages are | 1.20 | 1.73 | 42.4 | 1,761 | 1,557 |

A station that joins has most single frames of video after 0.2 s, long before it has their chain, so the two waits now overlap. A station that has just
left a fade usually lacks only the expiring frame, so the short window repairs almost as well. `deck-joiners` went from 1,909 to 1,487 ms over six seeds.

Keeping unusable packets until the chain is solved was not built. In the worst case a new keyframe arrives first, and they stay unusable.

One more of 20,000 lost 43% of its packets to a blind predecessor's collisions, and its refresh still had repair for 5%. The refresh now speeds up by the
share of missing echoes. Over four seeds of `deck-beside-predecessor`, the longest join fell from 1,463 to 1,200 ms, and video loss rose from 14.0% to 14.9%.

## Page packets at the instants that video does not need

A third attempt at 1% of video loss. The last packets before a frame's deadline are worth the most, so uncombined page symbols kept out of the last `n + M`.

| Variant | Beamer: video loss, % | Dense: video loss, % | Dense: PSNR, dB |
|---|--:|--:|--:|
| None | 1.14 | 1.51 | 42.4 |
| `M` = 1 | 1.09 | 1.38 | 36.9 |
| `M` = 3, and the second burst too | 1.01 | 1.11 | 33.3 |
| `M` = 3, but a page symbol waits at most 100 ms | 1.14 | 1.50 | 42.4 |
| That with `M` = 5 | 1.15 | 1.45 | 42.4 |

We expected the timing to matter. All of the gain came from sending fewer pages, which a dense deck pays for in PSNR and any deck in the minute per 5 MB. It was not kept.

## Turns that are faster than the renderer

The independent check held an arrow key in a deck that had just been opened, and the campuses kept one page for up to 4.5 s. Each page was finished after
the next turn, and only the current page could be shown. A finished page is now shown if no later turn has been. The simulator had the same rule, and
its ten quick presses end within 2 s, so no search found it.
