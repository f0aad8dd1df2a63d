//! What a sender measures on its own downlink and assumes for every receiver.

use std::time::Duration;

/// Packets over which the corruption rate is averaged.
const CORRUPTION_SAMPLE_COUNT: u32 = 2048;
/// The delay range forgets an echo after one to two times this many newer ones.
const ECHO_WINDOW_COUNT: u32 = 64;
/// The highest of `n` echo delays is raised by this many times their range over `n`, which covers
/// the delays that so few echoes did not sample.
const UNSAMPLED_DELAY_FACTOR: u32 = 8;

/// The lowest and the highest of `echo_count` delays.
#[derive(Clone, Copy, Debug)]
struct DelayRange {
    lowest: Duration,
    highest: Duration,
    echo_count: u32,
}

impl Default for DelayRange {
    fn default() -> Self {
        Self {
            lowest: Duration::MAX,
            highest: Duration::ZERO,
            echo_count: 0,
        }
    }
}

impl DelayRange {
    fn merge(self, other: Self) -> Self {
        Self {
            lowest: self.lowest.min(other.lowest),
            highest: self.highest.max(other.highest),
            echo_count: self.echo_count + other.echo_count,
        }
    }
}

/// Estimates the channel's corruption rate and its highest delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkEstimate {
    corruption_rate: f64,
    packet_count: u32,
    previous_delays: DelayRange,
    current_delays: DelayRange,
}

impl LinkEstimate {
    /// Records a packet of any sender.
    pub fn record_packet(&mut self, is_corrupt: bool) {
        self.packet_count = CORRUPTION_SAMPLE_COUNT.min(self.packet_count + 1);
        self.corruption_rate +=
            (f64::from(is_corrupt) - self.corruption_rate) / f64::from(self.packet_count);
    }

    /// Records the `delay` from sending a packet to receiving its echo.
    pub fn record_echo(&mut self, delay: Duration) {
        if self.current_delays.echo_count == ECHO_WINDOW_COUNT {
            self.previous_delays = std::mem::take(&mut self.current_delays);
        }
        self.current_delays = self.current_delays.merge(DelayRange {
            lowest: delay,
            highest: delay,
            echo_count: 1,
        });
    }

    /// Returns the fraction of recent packets that arrived corrupt.
    pub fn get_corruption_rate(&self) -> f64 {
        self.corruption_rate
    }

    /// Returns an upper bound of the channel delay with jitter, or zero before the first echo.
    pub fn get_max_delay(&self) -> Duration {
        let delays = self.previous_delays.merge(self.current_delays);
        let range = delays.highest.saturating_sub(delays.lowest);
        delays.highest + range * UNSAMPLED_DELAY_FACTOR / delays.echo_count.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn max_delay_exceeds_few_echoes_and_forgets_a_stall() {
        let mut link = LinkEstimate::default();
        let max_delays_ms =
            [(270, 4), (280, 4), (275, 72), (500, 1), (271, 128)].map(|(delay_ms, echo_count)| {
                (0..echo_count).for_each(|_| link.record_echo(Duration::from_millis(delay_ms)));
                link.get_max_delay().as_millis()
            });
        assert_eq!(max_delays_ms, [270, 290, 281, 522, 271]);
    }

    #[test]
    fn corruption_rate_follows_recent_packets() {
        let mut link = LinkEstimate::default();
        (0..400).for_each(|index| link.record_packet(index % 20 == 0));
        assert!((link.get_corruption_rate() - 0.05).abs() < 0.001);
        (0..10_000).for_each(|_| link.record_packet(false));
        assert!(link.get_corruption_rate() < 0.001);
    }
}
