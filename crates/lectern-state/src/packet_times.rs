//! Converts a time on a sender's clock to the own clock.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::WireTime;

/// Exceeds the channel delay, by which a time from a packet is late.
pub(crate) const DELAY_MARGIN: Duration = Duration::from_secs(1);

/// When one packet was sent, on its sender's clock, and when it reached this host.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PacketTimes {
    pub send_time: WireTime,
    pub arrival_time: LocalTime,
}

impl PacketTimes {
    /// Returns when a packet from the sender's `time` would have arrived, unless that follows `send_time`.
    pub(crate) fn convert_time(self, time: WireTime) -> Option<LocalTime> {
        let age_us = u64::try_from(self.send_time.micros_since(time)).ok()?;
        Some(self.arrival_time - Duration::from_micros(age_us))
    }
}
