# A long playout delay played a returned holder over its rival

**Found by** `lectern explore`, seed 6019186: two stations output different senders' audio of the same 0.13 s. A model traced it.

**Cause.** A holder returned from 5.4 s of silence as its successor won. One station played the successor's first frames, and the successor yielded. Every station then held the predecessor
down, and at the default delay its audio of that time was too late by the end of the hold-down. But later packets repeat old audio for recordings, and a station with a delay of 2,000 ms played those copies.

**Fix.** At any delay, audio that was captured over 400 ms before the end of a hold-down is a late frame. On a longer channel, that time is the channel delay plus 100 ms. The scenario passed with this fix alone, before
its delay was refused. The same scenario with 1,000 ms passes without the fix, but nothing in the protocol ensured that.

**Test.** `longer_playout_delay_plays_no_older_audio_after_a_hold_down`.
