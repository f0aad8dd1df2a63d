# The lesson's share of a speaker's slot

## The problem

The first version gave the lesson a fixed fifth of the slot, taken from idle repair, with a debt of up to 1 s and the encoders unchanged. The first
simulations with the real engine missed both targets at once:

- A 60 s outage of a deck and a camera took 83 to 99 s to store, against a target of 70.
- With a film and a camera, the screen's p99 delay rose from 548 to 728 ms and video loss from 0.95 to 4.2%. The targets are 15 ms and 0.1 points.

The film's loss was a cliff. With less idle repair, the camera's chain no longer had as many repair symbols as source symbols, so the sender asked for
keyframes to keep joining fast. The camera's rate rose from 683 to 874 kbit/s, the spare share fell under 0.4, and video stopped being repeated.

## Options

All runs are simulated in `rain`: one AV1 speaker, 30 listeners, 150 s, seeds 7001 and 7002, and 7003 where marked *. *Deck* is a Beamer PDF beside a clip of a talking head.
*Film* is Tears of Steel beside a clip of a classroom. Rates are in percent of the usual camera and screen rates.

| Share | Rates | Debt | Deck: lesson kbit/s | Video loss, % | Film: lesson kbit/s | Screen p99, ms | Video loss, % |
|---|---|--:|--:|--:|--:|--:|--:|
| No recording | 100, 100 | | 0 | 0.32 | 0 | 546 | 0.81 |
| 20% | 100, 100 | 1 s | 997 | 0.53 | 996 | 701 | 3.94 |
| 20% | 75, 75 | 1 s | 997 | 0.28 | 996 | 543 | 0.67 |
| 20% | 75, 75 | 20 ms | 971 | 0.29 | 874 | 541 | 0.58 |
| 28% | 75, 75 | 20 ms | 1,358 | 0.32 | 1,213 | 569 | 0.72 |
| 28%, deferred while many source symbols are recent | 75, 75 | 3 s | 1,395 | 0.37 | 1,329 | 581 | 0.76 |
| 6 to 30% from a spare share of 0.55 | 100, 100 | 20 ms | 1,217 | 0.59 | 244 | 565 | 0.90 |
| The same | 80, 88 | 20 ms | 1,400 | 0.40 | 288 | 540 | 0.60 |
| The same | 80, 88 | 200 ms | 1,427 | 0.49 | 317 | 541 | 0.63 |
| 6 to 30% from 0.45 | 80, 88 | 20 ms | 1,450 | 0.44 | 639 | 549 | 0.66 |
| No recording* | 100, 100 | | 0 | 0.33 | 0 | 546 | 0.86 |
| 6 to 28% from 0.40* | 80, 88 | 20 ms | 1,354 | 0.40 | 789 | 574 | 0.74 |
| 6 to 28% from 0.30* | 80, 88 | 20 ms | 1,354 | 0.40 | 1,110 | 629 | 0.91 |

The choice is 6 to 28% from a spare share of 0.45, rates of 80 and 88%, and a debt of 20 ms.

## What each part gains

- **Lower encoder rates** remove the cliff, and leave less to repair. At 75% the film lost 1.8 dB and the talking head 1.2 dB, over the 1 dB that is allowed. At 80 and 88%
  the losses are 0.8 to 0.9 dB.
- **A short debt** saves 0.09 points of the deck's video loss. A debt builds up during a keyframe, and was repaid just when receivers needed repair for that keyframe.
- **Following the spare share** lets a deck have 28% while a film keeps its delay. A fixed 28% cost the film 23 ms even at rates of 75%.

## Beside a repairer

A repairer's slot carries about 4,900 kbit/s of repair, so the speaker only has to fill that station's gaps, and the allowed loss of PSNR is 0.5 dB.
The speaker reads the repairer's catalog instead of guessing from who holds a slot: a guest that finishes its own turn repairs nothing of the presenter's,
and a repairer has nothing of an outage of the speaker's uplink.

| Share, with rates of 90 and 93%* | Deck: screen p99, ms | Video loss, % | Film: screen p99, ms | Video loss, % | PSNR, dB |
|---|--:|--:|--:|--:|--:|
| No recording | 376 | 0.33 | 546 | 0.85 | |
| 6 to 14% | 380 | 0.40 | 563 | 0.87 | -0.38 to -0.44 |
| 3 to 12% | 381 | 0.37 | 554 | 0.82 | The same |

With the generated film, 3 to 12% still raised the p99 of six pooled seeds from 537 to 551 ms. Starting the share's slope at a spare share of 0.52 made that 548, and is the choice.
Single seeds range from 528 to 576 ms, and from 530 to 566 without recording, because the p99 depends on which frames meet the few fades of the uplink.

## A wrong guess

Most of a camera's bytes are in keyframes, so we expected to gain by deferring the lesson after each and catching up later. Two settings of that were both worse than
a steady share. Catching up starves the delta frames, and a receiver in a fade needs a steady stream of repair more than a well-timed one.
