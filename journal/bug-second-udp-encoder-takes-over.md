# A second UDP encoder replaced slow slides

## How it showed

A model that tested release 0.4.0 found it. A second encoder was on air for 6.6 s, although the first kept sending one picture a second.

## Cause

Another sender took over after a fixed 500 ms of silence.

## Fix

The timeout is three times the sender's longest recent pause, from 0.5 to 30 s, and 6 s while it has sent only one burst. A slow encoder that restarts on another port therefore returns later. The takeover no longer needs another datagram of the successor, whose first slide may be its only one.

A model that tested the fix found that one long pause was never forgotten while short ones followed, so a restart took 30 s. Each pause now counts for 10 s.

One stray packet held the port for 6 s too, and the backlog of the real encoder then made a studio test fail on a busy host. It holds the port for 0.5 s again.

After a slow encoder, the successor's backlog was shown in fast motion. What is over 1 s old is now only decoded, except for the current picture.

## Tests

In `crates/lectern-ingest/tests/sources`: `a_second_encoder_does_not_replace_one_that_sends_a_picture_a_second` and `an_encoder_that_waited_for_the_port_starts_with_its_current_picture`. In the crate itself: `an_old_pause_does_not_delay_a_takeover`.
