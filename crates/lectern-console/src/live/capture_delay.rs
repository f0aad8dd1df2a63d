//! Decides whether a screen's client is silent, or so far behind that its pictures are not live.
//!
//! A browser answers pings for a page that hangs, so the page sends text messages as heartbeats. A
//! pong waits behind the pictures that were sent before it, so its round trip bounds their delay.

use std::time::{Duration, Instant};

/// Leaves one of the promised 2 s for the encoder and the channel.
const MAX_DELAY: Duration = Duration::from_secs(1);

pub(super) struct CaptureDelay {
    /// Whether the client has announced heartbeats, and whether one has arrived.
    expects_heartbeat: bool,
    has_heartbeat: bool,
    /// When the newest heartbeat or picture arrived.
    activity_time: Instant,
    /// When the unanswered probe was sent. The handshake is the first, and a heartbeat answers it.
    probe_time: Option<Instant>,
    round_trip_time: Duration,
}

impl CaptureDelay {
    /// The payload of the ping that measures the delay.
    pub const PROBE: &[u8] = b"delay";

    pub fn starting_at(now: Instant, expects_heartbeat: bool) -> Self {
        Self {
            expects_heartbeat,
            has_heartbeat: false,
            activity_time: now,
            probe_time: Some(now),
            round_trip_time: Duration::ZERO,
        }
    }

    /// Returns whether a probe must be sent.
    pub fn record_heartbeat(&mut self, now: Instant) -> bool {
        if !std::mem::replace(&mut self.has_heartbeat, true) {
            self.record_answer(now);
        }
        self.activity_time = now;
        let is_probe_due = self.probe_time.is_none();
        self.probe_time.get_or_insert(now);
        is_probe_due
    }

    pub fn record_answer(&mut self, now: Instant) {
        if let Some(time) = self.probe_time.take() {
            self.round_trip_time = now - time;
        }
    }

    pub fn record_picture(&mut self, now: Instant) {
        self.activity_time = now;
    }

    /// A client without heartbeats may rest for any time, and need not answer pings.
    pub fn is_stalled(&self, now: Instant) -> bool {
        let waiting_time = self.probe_time.map_or(Duration::ZERO, |time| now - time);
        let delay = self.round_trip_time.max(waiting_time);
        (self.expects_heartbeat || self.has_heartbeat)
            && delay.max(now - self.activity_time) >= MAX_DELAY
    }
}
