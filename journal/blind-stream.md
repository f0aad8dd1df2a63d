# The stream of a holder that hears nothing

## Problem

In 0.2.0 a holder stopped its media 1.5 s after its last echo, so 40 s of rain on the lecturer's receiver
gave every other campus 40 s of silence. After 5.2 s the holder cannot know whether a successor has the
slot. Whatever it sends may then collide with a sender that fills the slot.

A packet destroys every packet that it overlaps, so it costs the successor its own length plus one
full packet, 2.3 ms. Audio is 100 small packets a second: the edges cost far more than the bytes.

## Options

All three were built (commit 8a3e776), with the same screen rate. Simulator, 5% loss, slides, 33 s blind, two seeds.
The successor sends audio, video and slides.

| Schedule | Packets/s, with a successor | Its packets destroyed | Its audio loss | Listeners' audio loss, no successor | The same in `rain` |
|---|--:|--:|--:|--:|--:|
| Spread: the usual three audio copies, screen packets evenly spaced | 159 | 37.8% | 5.5% | 0.01% | 1.4% |
| Overlap: two bursts per deadline, one copy in each | 83 | 18.9% | 0.67% | 0.41% | 2.5% |
| **Bursts: one per deadline, three copies back to back** | 92 | **18.5%** | **0.24%** | **under 0.02%** | 3.0% |

Spread breaks the successor's `media_continuity`. Overlap is close to the 0.5% limit for listeners. Bursts
pay in a listener's fade: all copies of a frame travel together, so a fade costs its whole length. One burst
cannot reach all three copies of the successor's audio, which span 112 ms.

Two copies per burst were rejected by calculation. At 5% loss, one station in 300 would lose two bursts in a
given 3 s, which is more than 5% of its audio.

Bursts vary by up to 14 ms, and state packets are sent up to 100 ms early to join them. Neither was measured by itself.

## Margins

Random scenarios still failed about once in 300. Four targeted scenarios made that cheap to see: three
holders with a film, scrolling text and slides, 5% loss, a 200 ms fade every 5 s and a delay of 300 ms, either blind for 36 s or
with three uplink cuts of 6.3 s, and either in a 3,750 kbit/s slot or with 5% corruption. 2 of 48 runs passed.

| Fault | Cause | Change |
|---|---|---|
| A moving screen was stale after one fade. | The design assumed that a fade destroys one transfer. It can straddle two, and keyframes of 75 to 100 kB took 0.8 s each. | Transfers of 300 ms, each a keyframe, from an encoder at two fifths of its rate. |
| Video was late after a cut uplink. | Arbitration holds video back for 2.2 of the 3 s. The frames that were held back then went before the requested keyframe. | A keyframe goes out in the bursts once echoes return, and supersedes the backlog at once. |
| Control was 3% over its share of a small slot. | Sending state early puts 1.1 s of it in one second. | A pause of 100 ms, and a rate lower by a tenth. |

Together, on new seeds, 33 of 36 runs pass. The three failures have 5% corruption on top of 5% loss. The changes were not measured one by one.
The faster transfers have a price: a full slot loses 21% of its packets beside slides, and 42% beside a film from an outside encoder (computed from the send times).
Keeping 500 ms for still pictures and 32% of the slot for moving ones passed only 20 of those 36 runs, and was dropped.

A later sweep of `blind-moving-screens` failed 3 of 60 seeds, all 1.4 s after thinning had *ended*. The requested keyframe superseded one that was nearly sent, and a fade then took
its own end. A partly sent frame is now finished first: 0 of 48, with those three seeds among them.

A deck that turned a page every 0.3 s in a 3,750 kbit/s slot failed 8 of 8 runs with joiners, blind or not. Every burst was combined with video repair,
and a joiner never had the video. Finishing a replaced page's uncombined burst passes all 8.

## Wrong guesses

- That the blind stream would be thin. Audio takes 7% of the slot. A slide that a new station must get within
  3 s takes another 10%, and a moving screen more.
- That video should stay queued while blind, because an outside encoder cannot be asked for a keyframe. A holder that returned just after its successor's release
  then sent a keyframe from that successor's time, which broke `single_sender` in 1 of 20,000 random scenarios and 4 of 12 seeds of `return-after-successor`. The queue is now
  dropped when echoes return (0 of 24). That costs no promise, since `late_join` counts only frames from after the outage.
- That a burst always ends. The unfinished burst of a replaced deck's page had no symbols, so it set the thinned stream's rate to 0 and stayed until echoes returned (`blind-deck-change`).

## Two failures with decks

Two of 20,000 random scenarios on ae79b8e broke `screen_freshness` in a thinned stream.

**Seed 518426.** A blind holder turned a dense page every 0.3 s, and a joiner got none for 3.2 s. A turn lets only an uncombined transfer finish. The transfer of a
delivered page was marked as combined although a thinned stream combines nothing, so each turn ended it after about 36 packets, for pages of 30 to 50 symbols. The mark
is now cleared. `links/blind-page-turns` went from 10 late joins to none. Repair for excess loss, which a live screen gets, was not tried for pages.

**Seed 508460** was a defect of the simulator. A sharp keyframe of 203 kB replaced a picture that a station had not finished, and took 1.3 s. The first guess was the
scheduler or the size limit of sharpening. But a real blind holder encodes at two fifths of its rate, and the simulator applied that to clips only, not to a live deck.
Two smaller scenarios did not reproduce it, so `links/blind-sharp-keyframe` is the whole random one.

## What random loss still breaks

Each scenario was run on the same seeds (100 up) with the same faults and fades, at three rates of random loss. The cells are failing runs.

| Scenario | Promise | No loss | 5% loss | 5% loss and 5% corruption |
|---|---|--:|--:|--:|
| `links/blind-moving-screens` | `screen_freshness` | 0 of 1,000 | 7 of 300 | 10 of 100 |
| The same without the cut, so not thinned | `screen_freshness` | 0 of 120 | 0 of 120 | 0 of 60 |
| `links/blind-audio` | `media_continuity` | 0 of 60 | 23 of 200 | 12 of 12 |

Without loss, neither screen scenario failed in a slot of 2,000 kbit/s (48 runs each).

**Audio** matches the calculation. A burst of 9 frames is lost with probability 0.05³, and two within 3 s are 6% of the frames. At 11 bursts a second that is once in 50 hours for one listener and one blind speaker.
The runs had 1,333 such hours, so 58 per failing run. A fourth copy would make it 400 times rarer. It was not built, because it adds a full packet to each burst, at the successor's expense.

**The screen** was stale for 2 to 123 ms at 5% loss. In the two runs that we traced, random loss took one keyframe, a fade the next, and the delta frames that followed were useless.
We guessed that two more repair packets in each transfer of a moving screen would cure it. They did not: 6 of 300 and 11 of 100, with the failures now at large keyframes, which the 40% share already delays,
and just after thinning ends. The change was dropped. A larger share or shorter transfers would take more from a successor, and were not tried.

## Ending those two failures

The stream is now called the reduced-rate stream. Cells are failing runs of `links/blind-moving-screens`, seeds 100 to 259. Each row adds to the one above.

| Change | H.264 | AV1 |
|---|--:|--:|
| None (300 seeds) | 7 | |
| No delta frames while keyframes are under 600 ms apart, and the new scheduler after the reduction | 1 | 4 |
| Five deviations of repair for a moving screen's transfer, not three | 1 | 0 |
| The first keyframe at the full rate assumes a stall of two transfers (seeds 164 to 259, with the failing one) | 0 | |

The useless delta frames had hidden the gain of more repair. Leaving them out, and sizing the repair for joiners by the mean loss over 1.2 s, also put the collision shares back under
0.2 and 0.4, the limits that commit 7e15128 had raised.

For audio, a fourth copy was never needed. A packet now has at most 50 ms of sound, so four groups must be lost in 3 s, not two bursts. That costs three headers a burst. `links/blind-audio` failed
0 of 80 runs, against 23 of 200.

In a 3,750 kbit/s slot, the screen and the camera keyframe of a confirming holder together can destroy half of a successor's packets. That cost a listener 5.3% of its audio in 1 of 8,000 random scenarios.
A sender that loses over 20% of its echoes now sends five copies. `links/moving-predecessor` failed 4 of seeds 1 to 8 before, and none after. Its cost in `storm` was not measured.

## A pause in motion

In random scenarios 3001851 and 3009718, scrolling ended with a keyframe of 56 symbols, and a fade took a part of it. Repair then fell to the rate for joiners, about 50 packets a second.
After 31 and 36 repair packets in all, scrolling resumed with a delta frame, and the next keyframe was up to 0.35 s too late. When motion pauses, repair now continues at the transfer's rate
for as many packets again, and both pass. Deciding that by the frame's content class did nothing for that keyframe.

## A margin for joiners

The repair for a joiner covered only the mean loss, so about half of the joins needed one more burst. `screen_freshness-6010210` passed by luck: with a slot 0 to 15 kbit/s faster,
7 of 16 runs failed on b438f932, and 6 of 16 with format 3, among them the test itself. One standard deviation of further repair left 1 of 16. Two put slides at 20.2% of the slot, over
their fifth, so the margin is 1.4.
