# Screens in the browser console

## Who encodes a shared screen

Chromium's H.264 encoder has no quantizer control, so it cannot bound the size of a frame, and the 2 s promise needs that
bound. The station's screen encoder has it. The console therefore uploads RGBA pixels, one picture in flight, newest first.
Encoding in the browser was not built, because it would duplicate the re-encode and downscale logic.

Age of the pixels at another browser's canvas, read from barcodes that hold their drawing time:

| Content, channel, host | Median (ms) | Maximum (ms) |
|---|---|---|
| 1280x720, rain, busy 32 cores, two runs | 619, 444 | 952, 666 |
| 1280x720 noise, the same runs | 664, 571 | 961, 931 |
| 1920x1080, clear | 641 | 821 |
| 1920x1080 noise, clear | 913 | 1,253 |
| 1280x720, rain, both browsers and stations on 2 shared cores | 970 | 1,740 |
| 1280x720 noise, the same | 2,181 | 3,377 |

The last row breaks the promise: the processes lack CPU time. The test uses 640x360 on hosts with fewer than 8 cores.

## Failures

- **The frozen banner came too late.** With a threshold of 1,800 ms, pixels up to 2,241 ms old were unmarked. A receiver knows
  when a frame was last the newest one *sent*, but a newer picture may already have been in the sender's encoder. The threshold
  is now 1,200 ms. That still failed twice on 2 shared cores, so 600 ms without a packet also shows the banner. A sender
  whose own pipeline takes over a second can still defeat it, and did in one more such run (2,559 ms). One run also had
  an unmarked frame 5.5 s old at the end of a cut, probably because the state arrived before the frame. The banner now stays
  until the next frame, or for 500 ms.
- **The pointer was invisible on moving content.** Any change of more than 0.1% of the pixels starts a scene, so a film has one
  scene per frame, and the scene that the presenter sees through the echo is long over. The pointer was drawn in 0% of samples.
  The first fix named the newest scene sent, every 30 ms, and kept the last pointer of 32 scenes at the receiver. It gave 71% at
  3 frames a second and under 50% at 10, because small frames overtook their pointers. Now changes less than 500 ms apart stay
  in one scene, and the pointer was drawn in 74 of 74 samples.
  A focus area could then survive a cut from a film to a slide, so the console refuses one during motion.
- **Video starved on an overloaded host.** Each decoded picture was drawn from its own timer. At a load average near 190,
  tiles were up to 8 s old. Pictures are now drawn once per animation frame, and overdue ones are skipped. The gain was not
  measured by itself, because that load could not be reproduced.
- **B-frames.** RTP input may have them, and the first player would have dropped every picture that left the decoder out of
  order. This was found by reading, and has a test with x264.
- **A restart took a speaker off air without notice.** The page reconnected with its sources still lit, and in full screen
  the toolbar then disappeared. Repeating the request would break `silent_receivers`, so the page shows a notice until the
  user chooses. A release of another client's request shows none, or a scripted room would keep it on its projector.

## A screen that is switched off

Its last picture reappeared in the console and the RTP output when the screen came back.

| Option | Result |
|---|---|
| Discard the picture when the source leaves the list (`5b46efd`) | A keyframe still in flight was stored afterwards. The independent check saw 4 such cases at the holder. |
| Compare the send times of the picture and the source list (chosen) | 0 cases in the same check. A new keyframe that precedes its source list is still shown. |
