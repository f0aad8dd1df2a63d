# Aiming faults at timers

Random scenarios failed 4 times in 100,000, while a pause of 5.5 s with a rival and 55 listeners failed one run in eight. The race is about 30 ms wide, and one listener
must lose one particular packet. Random scenarios have about eight stations, and spread their fault lengths over 15 s.

We used that fault to test the search itself: a sweep must find it in a build without its fix.

| Sweep, with 150 listeners | Runs that found it |
|---|--:|
| Even steps of about 20 ms, within 200 ms of every timer and of every timer plus the channel delay | 0 of 5,004 |
| The same, and 12 times as dense from 200 ms before `LONG_WAIT` until 200 ms after the winner's first packet | 3 of the 2,160 that include those steps |

Wrong guess: that "within 200 ms of an edge" narrows the search much. The timers lie so close together that their margins cover about 5 of the first 7.3 s. Only the takeover has two stations
racing, so it gets most of the runs.

Disks, files and changes of the playout delay were added to the random scenarios at the same time. Files gave two failures in 60,000. Disks gave 1% at first, in four kinds, all in the new
stored state. Changes of the playout delay showed that a sender timed its audio copies for its own delay alone.

With a playout delay of 2,000 ms, video returned too late after an outage in 4 of 20,000 scenarios, because the delay takes two of the promised three seconds. A holder's video resumes about 2.2 s after an uplink cut,
so by calculation `media_continuity` allows about 1,100 ms. Refusing over 1,000 ms was built and dropped, because a configuration of 0.3.0 must still start.
The guarantees state the limit, and the search still draws 2,000 ms. Eight of the 11 failures in seeds 6000000 to 6019999 have that delay.
