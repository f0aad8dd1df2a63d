# How a student's browser gets the media

## Problem

Browsers offer WebCodecs and audio worklets only in a secure context, so the console said "This browser cannot play the
seminar" on every computer but the station's own. A technician had to build an HTTPS proxy, and the only token gave full control.

## Options

| Option | For the student | For the technician | At the pixels |
|---|---|---|---|
| HTTPS with a generated certificate | One warning, two taps | Nothing | The console's player, so the same figures |
| HTTPS with the campus's certificate | Nothing | A DNS name and two files | The same |
| Plain HTTP with Media Source Extensions | Nothing | Nothing | Built and measured below |
| Plain HTTP with decoders in WebAssembly | Nothing | Nothing | Not built. It needs a wasm toolchain in every build or binaries in the repository, and has no audio worklet. |
| WebRTC | Nothing | UDP ports | Not built. It costs one encrypted datagram per packet and viewer: about 375,000 a second for 500, against 45,000 writes. |

`tests/browser/plain-http/measure.js` plays a generated speaker through Media Source Extensions, with one MP4 fragment per frame.
It reports the time from capture until a frame, or a newer one, played. Each run measures 20 s.

| Median and maximum, in ms | Chromium, clear | Chromium, rain (two runs) | Firefox, clear | Firefox, rain (two runs) |
|---|---|---|---|---|
| Slides | 468, 602 | 501, 598 and 483, 567 | never shown | never shown |
| Camera | 382, 449 | 388, 548 and 381, 547 | 389, 4,433 | 396, 4,715 and 389, 4,679 |
| Sound | 799, 1,241 | 945, 2,035 and 881, 2,041 | 3,326 | 3,289, and one run without a sound device |

Firefox's sound went to a mock device, so only Chromium's figure counts. The WebCodecs player renders sound 432 ms after capture.

The camera and Chromium's slides were a surprise: the expected buffering did not appear. But a media element waits for a buffer of its
own choosing after every gap in the audio, and catching up at 1.05 times the speed takes many seconds, so sound misses the
400 ms promise by far. Firefox kept slides inside its decoder. Seeking to the end after each slide might bring them out, and was not
tried, because the sound had already decided the matter.

## Decision

HTTPS. The certificate is generated unless the campus has one, and is stored, because a new one after a restart would
lock out every open page until its student accepted the warning again. The port also answers plain HTTP, by its first byte:
a link typed without `https://` then redirects, and scripts need no certificate. TLS costs 0.15 of a core for 500 viewers
(0.75 against 0.60).

## What a student may do

The classroom has its own listener and its own list of routes, instead of a role on the console's. A route or a state field that
is added for the operator therefore does not exist for students until someone lists it. The access test takes both lists from the servers.

Students have no accounts, so a student is a cookie, which anyone can forge. Limits per IP address alone would treat a hall behind
a NAT router as one student. So each limit has two levels, and a full connection pool evicts from the address that holds the most.

## The guide, followed

`docs/classroom.md` was followed with the station in one network namespace and headed Chromium 156 and Firefox 153 ESR in a
second, joined by a veth pair, with no other route. Both showed the warning, and after Advanced and Proceed the slides and the camera.
Chromium was given the link with `http://`, and played sound; that Firefox had no sound device. No real phone and no Safari was tried.
