//! What a sender measures on its own downlink and assumes for every receiver.

use std::time::Duration;

use lectern_types::LocalTime;

use crate::config::DEFAULT_CHANNEL_DELAY;
use crate::loss_model::{DESIGN_FADE_DURATION, DESIGN_LOSS_RATE, LossModel};

/// The highest loss rate for which repair is sized.
const MAX_LOSS_RATE: f64 = 0.3;
/// An echo is recent for longer than a fade lasts.
const RECENT_ECHO_DURATION: Duration = Duration::from_secs(1);
/// Fades over which their duration is averaged.
const FADE_SAMPLE_COUNT: u32 = 8;
/// A longer outage is a cut, which no schedule bridges.
const MAX_FADE_DURATION: Duration = Duration::from_millis(700);
/// Packets over which a rate is averaged.
const RATE_SAMPLE_COUNT: u32 = 1024;
/// The most consecutive missing packets that count as random loss, not as a fade.
const MAX_RANDOM_GAP_COUNT: u64 = 3;
/// The delay range forgets an echo after one to two times this many newer ones.
const ECHO_WINDOW_COUNT: u32 = 64;
/// The highest of `n` echo delays is raised by this many times their range over `n`, which covers
/// the delays that so few echoes did not sample.
const UNSAMPLED_DELAY_FACTOR: u32 = 8;

/// What a sender knows of its links.
#[derive(Clone, Copy, Debug)]
pub struct LinkState {
    /// The channel delay that the sender measured from its echo.
    pub channel_delay: Duration,
    /// What the station measured on its downlink.
    pub estimate: LinkEstimate,
    /// The slot rate for which to schedule.
    pub rate_kbps: u32,
    /// Whether the path drops large packets.
    pub has_small_mtu: bool,
    /// When the newest echo arrived.
    pub echo_time: Option<LocalTime>,
    /// The recent share of packets without an echo, leaving out most of each short fade.
    pub echo_loss_rate: f64,
    /// Whether a successor may hold the slot, so that only audio and the screen are sent, in bursts.
    pub is_rate_reduced: bool,
}

impl LinkState {
    /// Returns what is assumed of a slot of `rate_kbps` before any measurement.
    pub fn new(rate_kbps: u32) -> Self {
        Self {
            channel_delay: DEFAULT_CHANNEL_DELAY,
            estimate: LinkEstimate::default(),
            rate_kbps,
            has_small_mtu: false,
            echo_time: None,
            echo_loss_rate: 0.0,
            is_rate_reduced: false,
        }
    }

    pub(crate) fn has_recent_echo(&self, now: LocalTime) -> bool {
        self.echo_time
            .is_some_and(|time| now - time < RECENT_ECHO_DURATION)
    }
}

/// The moving average of an event per packet.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EventRate {
    pub rate: f64,
    sample_count: u32,
}

impl EventRate {
    pub fn add_sample(&mut self, has_event: bool) {
        self.sample_count = RATE_SAMPLE_COUNT.min(self.sample_count + 1);
        self.rate += (f64::from(has_event) - self.rate) / f64::from(self.sample_count);
    }
}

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

/// Estimates the channel's random loss, its fades and its highest delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkEstimate {
    corruption: EventRate,
    loss: EventRate,
    mean_fade_duration: Duration,
    fade_count: u32,
    previous_delays: DelayRange,
    current_delays: DelayRange,
    /// A delay that the sender may cause before any echo shows it.
    pub probe_delay: Duration,
}

impl LinkEstimate {
    /// Records a packet of any sender.
    pub fn record_packet(&mut self, is_corrupt: bool) {
        self.corruption.add_sample(is_corrupt);
    }

    /// Records a packet whose sequence number follows `missing_count` missing ones.
    pub fn record_sequence_gap(&mut self, missing_count: u64) {
        if missing_count <= MAX_RANDOM_GAP_COUNT {
            (0..=missing_count).for_each(|index| self.loss.add_sample(index < missing_count));
        }
    }

    /// Records an outage of the whole downlink.
    pub fn record_fade(&mut self, duration: Duration) {
        if duration <= MAX_FADE_DURATION {
            self.fade_count = FADE_SAMPLE_COUNT.min(self.fade_count + 1);
            self.mean_fade_duration =
                (self.mean_fade_duration * (self.fade_count - 1) + duration) / self.fade_count;
        }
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

    /// Returns the loss rate that corruption or collisions add to the design loss rate.
    fn get_excess_loss_rate(&self) -> f64 {
        self.corruption.rate.max(self.loss.rate - DESIGN_LOSS_RATE)
    }

    pub(crate) fn get_loss_model(&self) -> LossModel {
        LossModel {
            loss_rate: (DESIGN_LOSS_RATE + self.get_excess_loss_rate()).min(MAX_LOSS_RATE),
            fade_duration: self.mean_fade_duration.max(DESIGN_FADE_DURATION),
        }
    }

    /// Returns an upper bound of the channel delay with jitter, or zero before the first echo.
    pub fn get_max_delay(&self) -> Duration {
        let delays = self.previous_delays.merge(self.current_delays);
        let range = delays.highest.saturating_sub(delays.lowest);
        let unsampled_delay = range * UNSAMPLED_DELAY_FACTOR / delays.echo_count.max(1);
        (delays.highest + unsampled_delay).max(delays.lowest.min(delays.highest) + self.probe_delay)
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
    fn fade_duration_follows_the_mean_but_is_never_shorter_than_in_rain() {
        let mut link = LinkEstimate::default();
        let durations_ms = [100, 500, 9000, 600].map(|duration_ms| {
            link.record_fade(Duration::from_millis(duration_ms));
            link.get_loss_model().fade_duration.as_millis()
        });
        assert_eq!(durations_ms, [200, 300, 300, 400]);
    }

    #[test]
    fn corruption_rate_follows_recent_packets() {
        let mut link = LinkEstimate::default();
        (0..400).for_each(|index| link.record_packet(index % 20 == 0));
        assert!((link.get_excess_loss_rate() - 0.05).abs() < 0.001);
        (0..10_000).for_each(|_| link.record_packet(false));
        assert!(link.get_excess_loss_rate() < 0.001);
    }

    #[test]
    fn only_random_loss_above_the_design_rate_is_excess() {
        for (gap_period, missing_count, expected) in [(30, 1, 0.0), (9, 1, 0.05), (100, 60, 0.0)] {
            let mut link = LinkEstimate::default();
            for index in 0..900 {
                link.record_sequence_gap(missing_count * u64::from(index % gap_period == 0));
            }
            assert!((link.get_excess_loss_rate() - expected).abs() < 0.001);
        }
    }
}
