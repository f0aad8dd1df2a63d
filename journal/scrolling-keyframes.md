# The keyframe interval of scrolling text

## Problem

2 of about 11,000 random fault scenarios broke `screen_freshness`. Both scrolled in a 3,750 kbit/s slot
with 5% loss and 5% corruption. Repair has no capacity there, so a fade is healed only by a keyframe,
and an interval of 1 s leaves one attempt before the 2 s limit.

## Options

Simulated. The failures are of 40 seeds of a scenario built to provoke them. The delays are from four
scrolling senders in rain, one seed.

| Frames per keyframe | Failures | Screen delay p99 | PSNR |
|--:|--:|--:|--:|
| 10 | 14 | 967 ms | 40.0 dB |
| **7** | 1 | 1,103 ms | 40.2 dB |
| 5 | 4 | | |

The promise comes before the delay, so 7 is the default. It does not remove the failure.

The same scenario failed 6 of 40 before `db04497` and `b71d678`, which were not separated.

## A failure of faults-1000 in 0.3.0

With the product code of `8dc9890`, one of three CI runs of `faults-1000` passed, one failed with 42% steal, and one failed only `screen_freshness`. There, station 6's scrolling screen
was stale for 0.1 s at 115.87 s, at 38 stations. They showed a frame that was replaced at 113.87 s, and shared a fade from 114.58 to 114.78 s. Steal was about 10% to 13%
around then, and `host_overload` reported nothing. It looks like the documented case in which loss takes one frame and a fade the next keyframe, but we did not trace
the packets. The seed fixes that fade, so the failure can recur whenever a keyframe meets it. It is not fixed, and the test is unchanged.
