# One encoder for every screen

## Problem

Generated content told the encoder its mode, and a browser's screen had only two, chosen by time. So no real input reached film mode. The
generated film, encoded as a shared window was, takes 1,028 kbit/s at 38.4 dB and 10 frames a second, against 1,920 kbit/s and 39.6 dB in
`standard-motion`. A resting slide stayed at 42 dB, and a slide could fall below 40 dB if earlier ones had been above it.

## Choosing the mode

| Question | Chosen | Rejected |
|---|---|---|
| When does motion begin? | At the third large change | The second: a studio's encoder can take two pictures to show one slide. |
| Text or film? | The share of changed blocks with a flat background and high contrast | The slide encoder's own measure. It covers the whole picture, and so also the page around a video. |
| A sender too slow for its pictures | Skipped pictures continue a run, and photographic changes may be 0.7 s apart | A fixed gap of 0.25 s. A film that costs the slide encoder more than that per picture would never leave it. |
| The end of scrolling | One still keyframe | The chain's keyframe and then a still one: two of 100 kB, 0.1 s apart. |

Having no hint has a price: each start of motion is one or two slide frames and then a keyframe. In the first version a scroll that
resumed sent two keyframes in a row, the next delta frame misled the rate controller, and 1 s of text had 34 dB. That version's
`scroll` had a p99 of 1,055 ms against 985 with the hint. A chain's duration now counts from its first delta frame.

## Sharpening

The keyframe that ends a slide's chain is now a deck's. Generated slides, 60 s:

| | Before | After |
|---|--:|--:|
| Resting keyframe | 58 kB, 42.1 dB | 76 kB, 46.8 dB |
| The next slide's delta frame | 12.2 kB, 40.6 dB, lowest 39.8 | 11.9 kB, 42.2 dB, lowest 41.5 |
| `evaluate`: delay p99, video loss, join p99 | 474 ms, 1.58%, 730 ms | 472 ms, 1.64%, 784 ms |

We expected to pay for the end of PSNR banking with a second encoding of some slides. The better reference more than pays for it. Two
more deviations of protection for the sharp keyframe did not win back the 0.06 points of video loss.

The grid on white was blocks one level off, in bands as wide as a slice. We weighted the error of flat macroblocks 16 times, for 1.4% more bytes
in a delta frame, and saw little difference at 33 times the contrast, so it was not kept. In the sharp keyframes that we looked at, open white
is exact, and the errors of one level lie between glyphs.

## A film at 25 frames a second

**Roofline.** The slot has about 410 packets a second for pictures. The camera's source symbols take 134 and the film's 179, and
protection took about 35 and 40. That leaves about 20 for fill, and a fade costs the camera's reference frames about as many, so it took a second
to repair. Fades cover 2.7% of the time, which is the least video loss of a slot without repair. The film recovers at its next keyframe, so its p99 is about the hop, the
fade and one keyframe interval: 270 + 200 + 440 = 910 ms, less what falls in the top 1%.

`evaluate`, 24 senders of 4 receivers for 120 s from seed 101, with 15 ms of encoding. Each row differs from the first as it says.

| Variant | Delay p99, ms | Video loss, % | PSNR, dB |
|---|--:|--:|--:|
| A keyframe every 0.52 s, protection as for 10 frames a second | 913 | 4.22 | 38.8 |
| Keyframes 3 steps coarser | 862 | 4.06 | 38.4 |
| Keyframes protected by 2.5 deviations, not 4 | 917 | 4.03 | 38.8 |
| A keyframe every 0.44 s | 821 | 4.33 | 38.5 |
| That, with delta frames protected by 5% in fractions | 893 | 3.55 | 38.5 |
| That, with 2 deviations for keyframes | 899 | 3.39 | 38.5 |
| That, with 1 deviation | 954 | 3.25 | 38.5 |
| 0.44 s, 2 deviations, 8% in fractions, 95.5% of the rate | 861 | 3.49 | 38.4 |
| That, with OpenH264's high complexity | 859 | 3.49 | 38.45 |
| That, every 0.40 s and with finer delta frames | 836 | 3.37 | 38.3 |
| **As built** | **878** | **3.46** | |

The gain is in the rounding. A delta frame has 5 symbols, so 5% rounded up was 20%. The first trial of fractions looked far better, at 2.06%,
because a frame with no protection was never selected for sending. The interval is 0.42 s so that a film of 10 pictures a second keeps its 5 frames and its PSNR.
Its p99 is then 989 ms and its video loss 3.56%, against 991 and 3.98 before this work and the camera's longer groups.

With 5% loss and 5% corruption the slot is over-full: video loses 19.8% beside this film, and 11.6% beside the slower one.

On real processes the same film had 888 ms and 3.62%, and as MPEG-TS 975 ms and 4.85% on one seed. The outside encoder and the decoder add 80 ms
to the screen's median, and take their share of the camera's 220 ms. Five MPEG-TS runs at once on 6 cores each failed `host_overload`, with 41% video loss.

### The keyframe first

The camera's groups went back to 40 frames, and the MPEG-TS path needed 40 ms more. `evaluate`, 16 senders of 8 receivers for 120 s from seed 1, with 11 ms of encoding.
Rows after the second differ from it.

| Variant | Delay p99, ms | Video loss, % |
|---|--:|--:|
| Before (24 senders) | 896 | 3.84 |
| Fill over video's base chain (24 senders: 892, 3.74) | 890 | 3.67 |
| A keyframe goes first while video has 150 ms of slack | 868 | 3.75 |
| The same with 100 ms | 846 | 3.76 |
| The same with 40 ms | 832 | 3.74 |
| All screen frames go first with 150 ms | 855 | 3.91 |
| One deviation less for keyframes | 908 | 3.54 |
| No margin for delta frames | 927 | 3.58 |
| 100 ms, and a keyframe's protection also covers video's base chain | 861 | 3.59 |
| **100 ms, and a delta frame's protection does (as built)** | **848** | **3.69** |

- A keyframe between video's packets took 150 ms, so most fades hit one. It now takes 90. With 40 ms of slack video would arrive after its sound twice a second.
- Fill over the base chain cost 0.76 points in a 6,500 kbit/s slot and 0.14 at 5,400, where fill can save a fade's own frames. It applies only while fill is under 14% of the packets.
- Shared protection of keyframes was rejected: a station that joins lacks video, and could not use it.
- With 5% loss and 5% corruption, video loss fell from 25.0% to 20.5% and join p99 from 2.3 to 1.7 s, and the screen's p99 rose from 942 to 978 ms. Those are with a threshold of 10%.
  We took that for a gain, but seed 160019 of `scenarios/media/corrupt-moving-screens.toml`, one of 24, then broke `screen_freshness` by 79 ms: a receiver that lacks
  video cannot use shared protection. From 2% of excess loss, the keyframe's priority and the shared protection are therefore off.

Fades alone take 2.7% of video, and a partly hit frame at each end makes that about 3.1%. The rest is mostly the fifth of fades that hit the camera's keyframe.

## The browser

A window's slide should take about 400 ms: 270 in the channel, 45 to encode, 30 to send, and about 55 to capture, upload, decode and draw. The measured
median was 491 ms and p99 667, on a host with other load. We did not time the steps. Delta frames now have 2 dB to spare, so a coarser quantizer is the first thing to try.

| Change | Reason |
|---|---|
| Upload I420 or NV12 as captured, two at a time | RGBA is 8.3 MB a picture, and needs a canvas. The station converts BT.601 without leaving Y'CbCr. |
| Sound as samples on the screen's connection, 70 ms late | It shares the screen's lifetime, and can wait behind two pictures. |
| Viewers draw a film 60 ms behind the sound's delay | Frames behind a keyframe arrive in a burst, and drawing at once would skip all but the last. |
| Poll a clip's player every 8 ms | Its own `captureStream` samples 30 times a second. On a busy host that gave 19.3 and 23.1 of 25 frames at 1920x1080, and 23.9 on two cores. Polling gives 25. |
| The camera as pixels | The station's encoder has temporal layers. A camera without them lost 6.5% in rain as RTP, against 1.7%. The browser's own encoder was not measured in rain. |
| The microphone stays encoded in the browser | It already has the station's format: 10 ms at a constant 64 kbit/s. |

The camera first chose by the host name, but an SSH tunnel is also `localhost`. It now falls back to the browser's encoder when it skips a third of its pictures.

The first test of a clip showed 5 to 13 frames a second, and we blamed the host's load. Playwright was copying every uploaded picture to the test process in
Base64. Without that it is 25.0. A shared tab was silent in the test because Playwright starts Chromium muted.

## The film on an idle host

Six seeds of 100 s (bb8cd4d, no steal) gave 820 ms and 3.50% of video loss, and as MPEG-TS 890 ms and 3.84%. Five earlier seeds of 70 s, three at a time with up to 16% steal, had given 843 ms and 3.78%, and
933 ms and 4.28%. The code was the same in this respect, so the difference is the host and the seeds' fades: loss is 3.0 and 3.3 times each seed's audio floor.
