# Encoder rates under heavy loss

## The problem

A film and a camera in H.264 take 3,335 kbit/s. At 10% loss the slot had too little left for repair and lost 12% of the video, and at 20% it lost 69%. AV1, at 1,490 kbit/s, lost 1.6% and 4.3%.

## Options

All figures are simulated: a film of plants beside a camera with fast hands, `rain` with the given random loss, 12 stations, and the mean of three seeds. The *share* is what frames may take of the capacity beyond audio and control.

| Variant | Share | Video loss at 10%, % | At 20%, % | Camera PSNR, dB |
|---|--:|--:|--:|--:|
| Full rates | 0.72 | 11.8 | 69.4 | 35.7 |
| Lower rates alone | 0.50 | 8.4 | 19.4 | 33.7 |
| | 0.43 | 7.4 | 25.6 | 32.9 |
| | 0.36 | 1.4 | 3.6 | 32.0 |
| | 0.28 | 0.7 | 1.7 | 30.7 |
| With initial repair for the measured loss | 0.50 | 8.4 | 13.6 | 33.7 |
| | 0.36 | 1.5 | 14.9 | 32.0 |
| With the screen left to its keyframes up to a spare share of 0.4 | 0.50 | 5.0 | 16.2 | 33.7 |
| **With video repeated down to a spare share of 0.25** | 0.50 | 2.6 | 8.2 | 33.7 |

**Wrong guess:** that loss falls steadily with the rate, and that more initial repair helps. The loss has a step where the spare share crosses 0.4 and each video frame starts to be repeated.
More initial repair pushed the slot back under that step. Repeating sooner gives most of the gain at 1.7 dB more.

On new seeds a share of 0.50 lost 3.2% at 10%, so the default is a step lower: 60% of the rates at both losses, which costs the camera 2.8 dB and the film 3.4 dB.

The scale follows the rates that the sources really send. A fixed factor on the ceilings would also have lowered AV1, whose quality is tied to its ceiling and which needs no help.

A panned map in H.264 gains less: from 11.1% to 6.8% at 10% loss, and from 47% to 11% at 20%, measured at a share of 0.50 and 0.43.

## H.264 at full rates in rain

This is a calculation, not a bound that we proved. Sources take 3,600 kbit/s with their headers, audio and control 320, and the repair of 3% random loss 140. That leaves 940 kbit/s.

| | Count | Limit | Measured |
|---|---|--:|--:|
| Screen delay p99 | The p99 frame is sent 77 ms into a fade: 270 ms of channel, 25 of encoding and 123 of fade. Repairing the screen's 420 kbit takes 450 ms, so its next keyframe is sooner: 210 ms on average, and 80 to send. | 710 ms | 759 ms |
| Video loss | A fade takes 306 kbit of video, whose repair takes 325 ms against 210 of slack. So frames are late for 315 ms, in 0.133 fades a second. | 4.2%, or about 2.3% if only the reference frames are repaired | 3.65% |

The screen is within 1.1 times of its count. Video is between its two counts, and 1.6 times the lower one. We did not change the schedule for this case.
