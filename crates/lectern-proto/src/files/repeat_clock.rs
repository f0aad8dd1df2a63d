//! Counts the repeat time in proportion to the rate.
//!
//! A station that missed a second at the full rate needs many seconds beside a camera.

use std::time::Duration;

/// The time on air over which a rate is measured.
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// The share of the highest rate at which the time counts in full.
const FULL_RATE_PERCENT: u64 = 90;
/// The most time that fast packets pay in advance for slow ones.
const MAX_CREDIT: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct RepeatClock {
    window_bytes: u64,
    window_duration: Duration,
    /// The highest rate of any window, in bytes per second.
    peak_rate: u64,
    /// The time that the sent bytes would take at the full rate, and that has not been counted.
    credit: Duration,
    /// The repeated bytes after which time counts in full, because they replace every first pass.
    pub weighted_bytes: u64,
}

impl RepeatClock {
    /// Records a packet of `byte_count` that follows `air_time`, and returns the time that counts.
    pub fn record_packet(
        &mut self,
        byte_count: u64,
        air_time: Duration,
        is_repeat: bool,
    ) -> Duration {
        self.window_bytes += byte_count;
        self.window_duration += air_time;
        if self.window_duration >= RATE_WINDOW {
            let window_us = std::mem::take(&mut self.window_duration).as_micros() as u64;
            let rate = std::mem::take(&mut self.window_bytes) * 1_000_000 / window_us;
            self.peak_rate = self.peak_rate.max(rate);
        }
        if !is_repeat || self.weighted_bytes == 0 || self.peak_rate == 0 {
            self.weighted_bytes = self
                .weighted_bytes
                .saturating_sub(byte_count * u64::from(is_repeat));
            self.credit = MAX_CREDIT;
            return air_time;
        }
        self.weighted_bytes = self.weighted_bytes.saturating_sub(byte_count);
        let packet_us = byte_count * 100_000_000 / (FULL_RATE_PERCENT * self.peak_rate);
        self.credit = MAX_CREDIT.min(self.credit + Duration::from_micros(packet_us));
        let counted_time = air_time.min(self.credit);
        self.credit -= counted_time;
        counted_time
    }

    /// Returns whether a repeat is so slow that its time does not count in full.
    pub fn is_behind(&self) -> bool {
        self.peak_rate > 0 && self.credit < MAX_CREDIT / 2
    }
}
