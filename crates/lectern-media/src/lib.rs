//! Media framing, repair scheduling, clock tracking and playout.
