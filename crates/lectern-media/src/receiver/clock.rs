//! Maps the sender's clock to this station's clock.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::WireTime;
use lectern_wire::media::EchoReport;

use super::echo_comparison::EchoComparison;
use crate::config::DEFAULT_CHANNEL_DELAY;

/// The transit estimate rises by one part in this many (500 ppm), which exceeds any clock drift.
const DRIFT_DIVISOR: i64 = 2000;
/// Excess transit time that is a step in the path or the clock if it lasts for `STEP_NANOS`.
const STEP_THRESHOLD_NANOS: i64 = 10_000_000;
/// It exceeds the time in which a sender measures and announces a longer channel delay. Adopting
/// a step before that would play audio late.
const STEP_NANOS: i64 = 3_000_000_000;
/// The limit of the error bound that follows from transit times alone, which a backlog inflates.
const MAX_SAMPLING_ERROR: Duration = Duration::from_millis(24);
/// The error bound after `n` packets is this over `n`, plus the jitter term.
const UNCERTAINTY_SCALE: Duration = Duration::from_millis(60);
/// The jitter term is this many times the mean excess transit time, over the square root of `n`.
const JITTER_FACTOR: u32 = 10;
/// The estimate rises past old packets, so under heavy loss it rests on a few recent ones. A
/// packet's weight falls to 1/e in this time. Steps would make the uncertainty jump, and drop audio.
const SAMPLE_LIFETIME_NANOS: f64 = 3e9;
/// Packets over which the transit time is averaged. They span several deliveries of a bursty modem.
const JITTER_SAMPLE_COUNT: u32 = 256;
/// The part of the error bound that the playout margins already cover.
const TOLERATED_UNCERTAINTY: Duration = Duration::from_millis(2);
/// A gap between packets after which the mapping is as uncertain as a new one.
const MAX_GAP_NANOS: i64 = 1_000_000_000;
/// It exceeds the time for which an echo determines the announced channel delay.
const SETTLING_DURATION: Duration = Duration::from_secs(2);
/// While a stalled path delivers its backlog, the transit time falls by `STEP_THRESHOLD_NANOS` in less than this.
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(40);

/// An instant on the sender's clock, in unwrapped 90 kHz ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SenderTime(i64);

impl SenderTime {
    /// Returns the newest instant that is not after `self` and has the wire value `time`.
    pub fn unwrap_earlier(self, time: WireTime) -> Self {
        Self(self.0 - i64::from((self.0 as u32).wrapping_sub(time.0)))
    }

    /// Returns the instant `tick_count` earlier.
    pub fn subtract_ticks(self, tick_count: u32) -> Self {
        Self(self.0 - i64::from(tick_count))
    }

    pub fn to_wire_time(self) -> WireTime {
        WireTime(self.0 as u32)
    }

    /// Returns the instant at least `age` earlier.
    pub fn subtract_age(self, age: Duration) -> Self {
        Self(self.0 - (age.as_micros() as u64 * 9).div_ceil(100) as i64)
    }

    /// Returns the instant `duration` later.
    pub fn add_duration(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as i64 * 9 / 100)
    }

    fn as_nanos(self) -> i64 {
        self.0.wrapping_mul(100_000) / 9
    }
}

/// Arrival time minus send time of one packet: the clock offset plus the packet's delay.
#[derive(Clone, Copy, Debug)]
struct Transit {
    send_time: SenderTime,
    nanos: i64,
}

/// Tracks the lowest transit time, which belongs to a packet delayed by the channel delay alone.
///
/// Queueing only raises transit times, so a backlog that is read late leaves the mapping intact
/// and its frames are recognized as late. The sender's reports of its echoes bound the result.
#[derive(Debug)]
pub(super) struct SenderClock {
    pub channel_delay: Duration,
    /// The sender's upper bound of the channel delay with jitter.
    pub max_delay: Duration,
    /// The send time from which `channel_delay` comes from a period that this station received.
    settled_time: SenderTime,
    /// How far the announced channel delay has fallen since it was last settled.
    unsettled_fall: Duration,
    /// Packets since the start or the newest long gap, weighted by [`SAMPLE_LIFETIME_NANOS`].
    sample_count: f64,
    /// Moving average of the transit time.
    mean_transit_nanos: i64,
    /// The lowest transit time, as of the newest send time.
    lowest: Option<Transit>,
    /// The first of an unbroken series of late packets.
    step: Option<Transit>,
    /// The arrival and the transit time of the first packet, or of the last that showed a draining backlog.
    drain_sample: Option<(LocalTime, i64)>,
    /// Whether every packet so far may be of one backlog, so that the error has no bound.
    pub is_provisional: bool,
    echoes: EchoComparison,
}

fn compute_settled_time(send_time: SenderTime, channel_delay: Duration) -> SenderTime {
    send_time.add_duration(channel_delay + SETTLING_DURATION)
}

impl SenderClock {
    pub fn new() -> Self {
        Self {
            channel_delay: DEFAULT_CHANNEL_DELAY,
            max_delay: Duration::ZERO,
            settled_time: SenderTime::default(),
            unsettled_fall: Duration::MAX,
            sample_count: 0.0,
            mean_transit_nanos: 0,
            lowest: None,
            step: None,
            drain_sample: None,
            is_provisional: true,
            echoes: EchoComparison::new(),
        }
    }

    /// Sets the announced channel delay. A lower one may come from packets that were lost here.
    #[inline]
    pub fn set_channel_delay(&mut self, channel_delay: Duration) {
        if channel_delay + TOLERATED_UNCERTAINTY < self.channel_delay
            && let Some(lowest) = self.lowest
        {
            if lowest.send_time >= self.settled_time {
                self.unsettled_fall = Duration::ZERO;
            }
            self.unsettled_fall = self
                .unsettled_fall
                .saturating_add(self.channel_delay - channel_delay);
            self.settled_time = compute_settled_time(lowest.send_time, channel_delay);
        }
        self.channel_delay = channel_delay;
    }

    /// Returns the instant with the value `wire_time` that is nearest to the newest send time.
    pub fn unwrap_time(&self, wire_time: WireTime) -> SenderTime {
        let newest = self.lowest.map_or(0, |lowest| lowest.send_time.0);
        let ticks = wire_time.0.wrapping_sub(newest as u32) as i32;
        SenderTime(newest + i64::from(ticks))
    }

    /// Updates the mapping with one packet and returns its unwrapped send time.
    pub fn add_sample(&mut self, wire_time: WireTime, arrival_time: LocalTime) -> SenderTime {
        let send_time = self.unwrap_time(wire_time);
        let nanos = arrival_time.as_micros() * 1000 - send_time.as_nanos();
        let sample = Transit { send_time, nanos };
        self.echoes
            .remove_expired_blocks(arrival_time.as_micros() * 1000);
        if self.is_provisional {
            (self.drain_sample).take_if(|(_, previous)| nanos < *previous - STEP_THRESHOLD_NANOS);
            let (drain_time, _) = *self.drain_sample.get_or_insert((arrival_time, nanos));
            self.is_provisional = arrival_time < drain_time + MAX_DRAIN_DURATION;
        }

        let lowest = self.lowest.get_or_insert(sample);
        let gap_nanos = send_time.as_nanos() - lowest.send_time.as_nanos();
        if gap_nanos > MAX_GAP_NANOS {
            self.sample_count = 0.0;
        }
        if self.sample_count == 0.0 {
            self.unsettled_fall = Duration::MAX;
            self.settled_time = compute_settled_time(send_time, self.channel_delay);
        }
        let decay = gap_nanos.max(0) as f64 / SAMPLE_LIFETIME_NANOS;
        self.sample_count = self.sample_count * (1.0 - decay).max(0.0) + 1.0;
        if gap_nanos > 0 {
            lowest.nanos += gap_nanos / DRIFT_DIVISOR;
            lowest.send_time = send_time;
        }
        lowest.nanos = lowest.nanos.min(nanos);
        let excess_nanos = nanos - lowest.nanos;
        let averaged_count = (self.sample_count as u32).min(JITTER_SAMPLE_COUNT);
        self.mean_transit_nanos += (nanos - self.mean_transit_nanos) / i64::from(averaged_count);
        if excess_nanos < STEP_THRESHOLD_NANOS {
            self.step = None;
            return send_time;
        }
        let step = self.step.get_or_insert(sample);
        if nanos < step.nanos - STEP_THRESHOLD_NANOS {
            // Falling transit times are a draining backlog, not a step.
            *step = sample;
        } else if send_time.as_nanos() - step.send_time.as_nanos() >= STEP_NANOS {
            lowest.nanos = step.nanos.min(nanos);
            self.step = None;
        }
        send_time
    }

    /// Records the arrival of the audio packet with `sequence`, and the `echo` that it reports.
    pub fn compare_echo(
        &mut self,
        sequence: u64,
        arrival_time: LocalTime,
        echo: Option<EchoReport>,
    ) {
        self.echoes
            .record_arrival(sequence as u16, arrival_time.as_micros() * 1000);
        if let Some(echo) = echo {
            let echo_nanos = self.unwrap_time(echo.arrival_time).as_nanos();
            self.echoes.record_echo(echo.sequence, echo_nanos);
        }
    }

    /// Returns this station's clock minus the sender's.
    #[inline]
    fn get_offset_nanos(&self) -> i64 {
        let transit_nanos = self.lowest.map_or(0, |lowest| lowest.nanos);
        let offset_nanos = transit_nanos - 1000 * self.channel_delay.as_micros() as i64;
        let range = self.echoes.offset_range.as_ref();
        range.map_or(offset_nanos, |range| {
            offset_nanos.clamp(*range.start(), *range.end())
        })
    }

    /// Returns the excess of the mean transit time over the lowest.
    fn get_jitter(&self) -> Duration {
        let excess_nanos = self
            .lowest
            .map_or(0, |lowest| self.mean_transit_nanos - lowest.nanos);
        Duration::from_nanos(excess_nanos.max(0) as u64)
    }

    /// Returns how much too late a converted time may be.
    pub fn get_uncertainty(&self) -> Duration {
        let uncertainty = self.get_transit_uncertainty();
        let range = self.echoes.offset_range.as_ref();
        range.map_or(uncertainty, |range| {
            let excess_nanos = self.get_offset_nanos() - range.start();
            uncertainty.min(Duration::from_nanos(excess_nanos as u64))
        })
    }

    /// Returns the uncertainty that follows from transit times alone.
    fn get_transit_uncertainty(&self) -> Duration {
        let sample_count = (self.sample_count as u32).max(1);
        let jitter = self.get_jitter();
        let sampling_error =
            UNCERTAINTY_SCALE / sample_count + JITTER_FACTOR * jitter / sample_count.isqrt();
        // The sender's announced minimum may come from packets that this station lost.
        let error_bound = sampling_error + jitter / 2;
        error_bound
            .saturating_sub(TOLERATED_UNCERTAINTY)
            .min(MAX_SAMPLING_ERROR)
            .max(self.get_unsettled_error(jitter))
    }

    /// Returns how far the delay of the fastest received packet may exceed the announced channel
    /// delay, while that may come from packets that this station did not receive. The mean delay
    /// is at most `max_delay`, and the fastest packet took `jitter` less than the mean.
    fn get_unsettled_error(&self, jitter: Duration) -> Duration {
        if self
            .lowest
            .is_some_and(|lowest| lowest.send_time >= self.settled_time)
        {
            return Duration::ZERO;
        }
        self.max_delay
            .saturating_sub(self.channel_delay + jitter)
            .min(self.unsettled_fall.saturating_add(MAX_SAMPLING_ERROR))
    }

    /// Returns the highest delay plus the error of this mapping. Jitter on this station's downlink
    /// is taken to be uniform.
    pub fn get_max_delay(&self) -> Duration {
        let jitter = self.get_jitter();
        self.max_delay.max(self.channel_delay + 2 * jitter)
            + self.get_transit_uncertainty().min(MAX_SAMPLING_ERROR)
    }

    /// Returns the sender's clock at `now`, unless its newest packet is older than `max_age`.
    pub fn read_clock(&self, now: LocalTime, max_age: Duration) -> Option<WireTime> {
        let send_time = self.lowest.filter(|_| !self.is_provisional)?.send_time;
        let age = now - self.convert_time(send_time);
        (age <= max_age).then(|| send_time.add_duration(age).to_wire_time())
    }

    /// Converts an instant to this station's clock.
    #[inline]
    pub fn convert_time(&self, time: SenderTime) -> LocalTime {
        LocalTime::from_micros((time.as_nanos() + self.get_offset_nanos()) / 1000)
    }
}
