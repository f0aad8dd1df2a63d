//! Estimates the slot's capacity from the delays of echoes.
//!
//! Only a queue in front of the slot counts as evidence, so loss alone never lowers the estimate.
//! `journal/link-adaptation.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::SLOW_SLOT_RATE_KBPS;

use super::airtime::AirtimeMeter;

/// The send time over which the lowest delay is taken. It covers a modem's delivery period.
const WINDOW_DURATION: Duration = Duration::from_millis(125);
/// A longer gap between the send times of two echoes is a fade or an idle slot.
const MAX_ECHO_GAP: Duration = Duration::from_millis(80);
/// An overflowing queue passes few packets of a very slow slot. The limit is then this many mean
/// gaps, and shorter than a fade in rain.
const OVERFLOW_GAP_FACTOR: u32 = 4;
const MAX_OVERFLOW_ECHO_GAP: Duration = Duration::from_millis(190);
/// The lowest queueing delay that is not taken for jitter.
const MIN_QUEUE_THRESHOLD: Duration = Duration::from_millis(12);
/// Jitter that keeps the packet order raises a full slot's delay by about the square of its noise,
/// in units of this.
const NOISE_SCALE: Duration = Duration::from_millis(4);
const MAX_NOISE: Duration = Duration::from_millis(19);
/// The share of the configured rate up to which a sender builds no queue. It covers audio and control.
const IDLE_SHARE: f64 = 0.1;
/// The share of the jitter that the few echoes of an idle slot may not have sampled.
const UNSAMPLED_JITTER_SHARE: f64 = 0.25;
/// The share of the noise that is remembered for one window.
const NOISE_DECAY: f64 = 0.99;
/// The shortest queue from which a modem is assumed to drop packets.
const MIN_OVERFLOW_DELAY: Duration = Duration::from_millis(50);
/// The share of the sent bits under which a shorter queue is assumed to drop them too.
const SHORT_OVERFLOW_SHARE: f64 = 0.75;
/// The share of a measured capacity that is used. The rest covers the error of the measurement.
const UTILIZATION: f64 = 0.98;
/// The same in a slow slot, where a window has few packets.
const SLOW_UTILIZATION: f64 = 0.93;
/// The same for an overflowing queue, whose losses are hard to tell from the downlink's.
const OVERFLOW_UTILIZATION: f64 = 0.92;
/// The shares that are used after successive drains left the delay unchanged. If the last one
/// changes nothing either, the delay is no queue.
const RETRY_UTILIZATIONS: [f64; 2] = [0.9, 0.75];
/// The lowest estimate. One copy of the audio and the control traffic need about this much.
const MIN_RATE_KBPS: f64 = 100.0;
/// The share of the estimate below which the sender does not fill the slot.
const SATURATION_SHARE: f64 = 0.7;
/// The highest capacity that such a sender adopts from the airtime of its packets.
const MAX_VISIBLE_RATE_KBPS: f64 = 2000.0;
/// A probe sends this many times as fast as the estimate.
const PROBE_GAIN: f64 = 1.5;
/// The queue that a probe builds if the estimate is right.
pub(super) const PROBE_QUEUE_DELAY: Duration = Duration::from_millis(30);
const MAX_PROBE_DURATION: Duration = Duration::from_millis(500);
/// A probe that raises the delay by less than this has not reached the capacity.
const MIN_PROBE_RISE: Duration = Duration::from_millis(4);
/// The time from a probe that reached the capacity to the next one.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The time in which a queue is drained, unless the idle share of the slot would leave this range.
const DRAIN_DURATION: Duration = Duration::from_millis(400);
const DRAIN_SHARES: [f64; 2] = [0.25, 0.8];
const MAX_DRAINED_DELAY: Duration = Duration::from_secs(2);
/// The weight of one window in the average of the downlink's delivery ratio.
const DELIVERY_RATIO_WEIGHT: f64 = 0.125;

/// One own packet that came back.
#[derive(Clone, Copy, Debug)]
pub(super) struct Echo {
    pub send_time: LocalTime,
    pub delay: Duration,
    /// Its size in the slot.
    pub bit_count: u64,
    /// The size of all packets that were sent before it. The pacer has waited for these.
    pub total_sent_bit_count: u64,
}

/// The echoes that follow `start` by at most about [`WINDOW_DURATION`].
#[derive(Clone, Copy, Debug)]
struct Window {
    start: Echo,
    end: Echo,
    echoed_bit_count: u64,
    min_delay: Duration,
    /// The size of the packet that had `min_delay`.
    fastest_bit_count: u64,
    max_delay: Duration,
    /// The highest capacity that the airtime of one packet proves.
    airtime_kbps: f64,
}

impl Window {
    fn new(start: Echo) -> Self {
        Self {
            start,
            end: start,
            echoed_bit_count: 0,
            min_delay: Duration::MAX,
            fastest_bit_count: 0,
            max_delay: Duration::ZERO,
            airtime_kbps: 0.0,
        }
    }

    fn get_duration(&self) -> Duration {
        self.end.send_time - self.start.send_time
    }

    fn get_sent_bit_count(&self) -> u64 {
        self.end.total_sent_bit_count - self.start.total_sent_bit_count
    }
}

/// A burst above the estimate, one window at the estimate, and a drain of what the burst added.
#[derive(Clone, Copy, Debug)]
struct Probe {
    rate_kbps: f64,
    start_time: LocalTime,
    burst_end_time: LocalTime,
    /// The first and the newest echo of the burst and the window. A late sender sends less than planned.
    echoes: Option<[Echo; 2]>,
    /// The lowest delay just before the probe, and in its window.
    start_delay: Duration,
    end_delay: Duration,
}

/// The response to a delay that may be a queue.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    queue_delay: Duration,
    /// The drains in a row that left the delay unchanged.
    retry_count: usize,
    /// The estimate before the first of them.
    previous_kbps: f64,
}

/// Returns how much longer `bit_count` bits take at `rate_kbps` than at `reference_kbps`.
fn compute_excess_air_time(bit_count: u64, rate_kbps: f64, reference_kbps: f64) -> Duration {
    let excess_ms_per_bit =
        (rate_kbps.max(MIN_RATE_KBPS).recip() - reference_kbps.recip()).max(0.0);
    Duration::from_secs_f64(bit_count as f64 * excess_ms_per_bit / 1000.0)
}

#[derive(Debug)]
pub(super) struct CapacityEstimator {
    configured_kbps: f64,
    capacity_kbps: f64,
    /// The delay of an empty queue.
    base_delay: Duration,
    airtime: AirtimeMeter,
    /// The highest delay with an empty queue, from the pair of idle windows in which it was lowest.
    base_max_delay: Option<Duration>,
    /// The largest recent fall of the lowest delay from one window to the next.
    noise: Duration,
    /// The share of the sent bits that comes back while there is no queue.
    delivery_ratio: f64,
    /// The moving average of the last few gaps between the send times of a window's echoes.
    mean_echo_gap: Duration,
    previous_window: Option<Window>,
    window: Option<Window>,
    /// Each lasts until its effect is known.
    probe: Option<Probe>,
    backoff: Option<Backoff>,
    /// When the sender leaves a part of the slot idle. No window starts before its end.
    drain_period: Range<LocalTime>,
    drain_share: f64,
    next_probe_time: LocalTime,
    /// Whether the newest probe stayed below the capacity.
    pub is_rising: bool,
}

impl CapacityEstimator {
    pub fn new(configured_kbps: u32, now: LocalTime) -> Self {
        Self {
            configured_kbps: configured_kbps.into(),
            capacity_kbps: configured_kbps.into(),
            base_delay: Duration::MAX,
            airtime: AirtimeMeter::default(),
            base_max_delay: None,
            noise: Duration::ZERO,
            delivery_ratio: 1.0,
            mean_echo_gap: Duration::ZERO,
            previous_window: None,
            window: None,
            probe: None,
            backoff: None,
            drain_period: now..now,
            drain_share: 0.0,
            next_probe_time: now,
            is_rising: false,
        }
    }

    /// Returns the estimate, which is never above the configured rate.
    pub fn get_capacity_kbps(&self) -> u32 {
        self.capacity_kbps as u32
    }

    /// Returns the rate at which to send at `now`.
    pub fn get_send_rate_kbps(&self, now: LocalTime) -> u32 {
        (match self.probe {
            Some(probe) if now < probe.burst_end_time => probe.rate_kbps,
            _ if self.drain_period.contains(&now) => self.capacity_kbps * (1.0 - self.drain_share),
            _ => self.capacity_kbps,
        }) as u32
    }

    pub fn record_echo(&mut self, now: LocalTime, mut echo: Echo) {
        self.base_delay = self.base_delay.min(echo.delay);
        let airtime_kbps = (self.airtime).measure_rate(echo.bit_count, echo.delay, self.base_delay);
        // In a slow slot, the sizes of the packets would otherwise count as jitter and as a queue.
        let excess_air_time =
            compute_excess_air_time(echo.bit_count, self.capacity_kbps, self.configured_kbps);
        echo.delay = (echo.delay.saturating_sub(excess_air_time)).max(self.base_delay);
        self.update_probe(now, echo);
        let is_continued = |window: &&mut Window| {
            let rise = (echo.delay.min(window.end.delay)).saturating_sub(self.base_delay);
            let max_gap = match rise >= MIN_OVERFLOW_DELAY {
                true => (self.mean_echo_gap * OVERFLOW_GAP_FACTOR)
                    .clamp(MAX_ECHO_GAP, MAX_OVERFLOW_ECHO_GAP),
                false => MAX_ECHO_GAP,
            };
            echo.send_time - window.end.send_time <= max_gap
        };
        let Some(window) = self.window.as_mut().filter(is_continued) else {
            self.previous_window = None;
            self.window = (echo.send_time >= self.drain_period.end).then(|| Window::new(echo));
            return;
        };
        self.mean_echo_gap = (self.mean_echo_gap + (echo.send_time - window.end.send_time)) / 2;
        window.echoed_bit_count += std::mem::replace(&mut window.end, echo).bit_count;
        if echo.delay < window.min_delay {
            (window.min_delay, window.fastest_bit_count) = (echo.delay, echo.bit_count);
        }
        window.max_delay = window.max_delay.max(echo.delay);
        window.airtime_kbps = window.airtime_kbps.max(airtime_kbps);
        if window.get_duration() >= WINDOW_DURATION {
            let complete = std::mem::replace(window, Window::new(echo));
            if let Some(previous) = self.previous_window.replace(complete) {
                self.evaluate_windows(now, [previous, complete]);
            }
        }
    }

    fn evaluate_windows(&mut self, now: LocalTime, windows @ [first, second]: [Window; 2]) {
        let sum = |get_value: fn(&Window) -> u64| windows.iter().map(get_value).sum::<u64>() as f64;
        let duration_ms = sum(|window| window.get_duration().as_micros() as u64) / 1000.0;
        let sent_kbps = sum(Window::get_sent_bit_count) / duration_ms;
        let echoed_kbps = sum(|window| window.echoed_bit_count) / duration_ms;
        if sent_kbps < IDLE_SHARE * self.configured_kbps {
            let max_delay = first.max_delay.max(second.max_delay);
            self.base_max_delay = Some(
                self.base_max_delay
                    .map_or(max_delay, |base| base.min(max_delay)),
            );
        }
        let [first_queue, queue_delay] = windows.map(|window| self.get_queue_delay(&window));
        // Audio alone fills no slot of the estimated capacity, but can overflow a much slower one.
        let is_congested = sent_kbps > MIN_RATE_KBPS && queue_delay >= MIN_OVERFLOW_DELAY;
        if sent_kbps < SATURATION_SHARE * self.capacity_kbps && !is_congested {
            if let Some(rate_kbps) = self.airtime.find_visible_rate(sent_kbps)
                && rate_kbps < MAX_VISIBLE_RATE_KBPS.min(self.capacity_kbps / 2.0)
            {
                self.capacity_kbps = rate_kbps;
                self.airtime.record_fall(now, rate_kbps);
            }
            return;
        }
        self.airtime.clear_samples();
        let accepted_kbps = echoed_kbps / self.delivery_ratio;
        // A queue that the sender fills does not shrink, so a fall of the delay is jitter, unless
        // a smaller packet explains it.
        let size_fall = (first.fastest_bit_count).saturating_sub(second.fastest_bit_count);
        let air_time_fall = compute_excess_air_time(size_fall, accepted_kbps, self.capacity_kbps);
        let fall = first_queue.saturating_sub(queue_delay + air_time_fall);
        self.noise = self.noise.mul_f64(NOISE_DECAY).max(fall.min(MAX_NOISE));
        let threshold = MIN_QUEUE_THRESHOLD
            + self
                .noise
                .mul_f64(2.0 + self.noise.div_duration_f64(NOISE_SCALE));
        // An overflow passes few packets, whose delays are noisy enough to hide its queue.
        let threshold = match accepted_kbps < sent_kbps * SHORT_OVERFLOW_SHARE {
            true => threshold.min(MIN_OVERFLOW_DELAY),
            false => threshold,
        };
        if queue_delay <= threshold {
            if queue_delay < MIN_OVERFLOW_DELAY {
                self.delivery_ratio +=
                    (echoed_kbps / sent_kbps - self.delivery_ratio) * DELIVERY_RATIO_WEIGHT;
            }
            self.backoff = None;
            self.airtime.record_passed_rate(sent_kbps);
            if !(self.is_slot_slow() && self.follow_airtime(now, windows)) {
                self.start_probe(now, second.min_delay);
            }
        } else if first_queue > threshold {
            // The modem was busy throughout, so what it passed on is the capacity.
            let growth = queue_delay.saturating_sub(first_queue + self.noise);
            let overflow_share = match queue_delay >= MIN_OVERFLOW_DELAY {
                true => OVERFLOW_UTILIZATION,
                false => SHORT_OVERFLOW_SHARE,
            };
            let has_overflow = accepted_kbps < sent_kbps * overflow_share;
            let accepted_kbps = if has_overflow {
                accepted_kbps * OVERFLOW_UTILIZATION
            } else {
                sent_kbps
            };
            let stretch = 1.0 + growth.div_duration_f64(first.get_duration());
            self.handle_queue(now, queue_delay, accepted_kbps / stretch);
        }
    }

    /// Raises the estimate to what the airtimes in `windows` prove. Returns whether that replaces a
    /// probe, whose queue would take much of the time that a slow slot leaves to audio.
    fn follow_airtime(&mut self, now: LocalTime, [first, second]: [Window; 2]) -> bool {
        let bound_kbps = first.airtime_kbps.max(second.airtime_kbps);
        if let Some(rate_kbps) = (self.airtime).update_estimate(now, bound_kbps, self.capacity_kbps)
        {
            self.capacity_kbps = rate_kbps.min(self.configured_kbps);
            (self.is_rising, self.next_probe_time) = (false, now);
            self.start_drain(now, Duration::ZERO);
            return true;
        }
        self.airtime.is_precise()
    }

    fn is_slot_slow(&self) -> bool {
        self.capacity_kbps < self.configured_kbps.min(SLOW_SLOT_RATE_KBPS.into())
    }

    /// Returns the share of a capacity that is used, if a queue has shown it.
    fn get_utilization(&self) -> f64 {
        match self.is_slot_slow() {
            true => SLOW_UTILIZATION,
            false => UTILIZATION,
        }
    }

    /// A queue raises both the lowest and the highest delay. Jitter that keeps the packet order
    /// raises only the lowest when the slot fills.
    fn get_queue_delay(&self, window: &Window) -> Duration {
        let min_rise = window.min_delay.saturating_sub(self.base_delay);
        self.base_max_delay.map_or(min_rise, |base_max_delay| {
            let jitter = base_max_delay.saturating_sub(self.base_delay);
            let max_delay = base_max_delay + jitter.mul_f64(UNSAMPLED_JITTER_SHARE);
            min_rise.min(window.max_delay.saturating_sub(max_delay))
        })
    }

    fn handle_queue(&mut self, now: LocalTime, queue_delay: Duration, measured_kbps: f64) {
        let is_unchanged =
            |backoff: &Backoff| queue_delay + self.noise > backoff.queue_delay.mul_f64(0.8);
        let (retry_count, previous_kbps) = match self.backoff.take().filter(is_unchanged) {
            Some(backoff) => (backoff.retry_count + 1, backoff.previous_kbps),
            None => (0, self.capacity_kbps),
        };
        let mut utilizations = [self.get_utilization()]
            .into_iter()
            .chain(RETRY_UTILIZATIONS);
        let Some(utilization) = utilizations.nth(retry_count) else {
            self.base_delay += queue_delay;
            self.base_max_delay = self.base_max_delay.map(|delay| delay + queue_delay);
            self.capacity_kbps = previous_kbps;
            return;
        };
        let rate_kbps = measured_kbps.min(self.capacity_kbps) * utilization;
        self.capacity_kbps = rate_kbps.max(MIN_RATE_KBPS).min(self.configured_kbps);
        self.backoff = Some(Backoff {
            queue_delay,
            retry_count,
            previous_kbps,
        });
        self.next_probe_time = now;
        self.airtime.record_fall(now, self.capacity_kbps);
        self.start_drain(now, queue_delay);
    }

    fn start_probe(&mut self, now: LocalTime, start_delay: Duration) {
        if self.capacity_kbps == self.configured_kbps || now < self.next_probe_time {
            return;
        }
        let rate_kbps = self.configured_kbps.min(self.capacity_kbps * PROBE_GAIN);
        let excess_share = rate_kbps / self.capacity_kbps - 1.0;
        let queue_delay = PROBE_QUEUE_DELAY.min(MAX_PROBE_DURATION.mul_f64(excess_share));
        let probe = Probe {
            rate_kbps,
            start_time: now,
            burst_end_time: now + queue_delay.div_f64(excess_share),
            echoes: None,
            start_delay,
            end_delay: Duration::MAX,
        };
        self.probe = Some(probe);
        self.start_drain(probe.burst_end_time + WINDOW_DURATION, queue_delay);
    }

    /// At the end of a probe's window, raises the estimate to the rate that the modem passed on.
    fn update_probe(&mut self, now: LocalTime, echo: Echo) {
        let Some(probe) = self
            .probe
            .as_mut()
            .filter(|probe| echo.send_time >= probe.start_time)
        else {
            return;
        };
        let [first, last] = probe.echoes.get_or_insert([echo; 2]);
        if echo.send_time < probe.burst_end_time + WINDOW_DURATION {
            *last = echo;
            if echo.send_time >= probe.burst_end_time {
                probe.end_delay = probe.end_delay.min(echo.delay);
            }
            return;
        }
        let bit_count = last.total_sent_bit_count - first.total_sent_bit_count;
        let duration = last.send_time - first.send_time;
        let rise = probe
            .end_delay
            .saturating_sub(probe.start_delay + self.noise.saturating_sub(MIN_PROBE_RISE));
        self.probe = None;
        if duration < WINDOW_DURATION {
            // A fade has hidden much of the probe.
            return;
        }
        let mut rate_kbps = bit_count as f64 / duration.saturating_add(rise).as_secs_f64() / 1000.0;
        self.is_rising = rise < MIN_PROBE_RISE;
        if !self.is_rising {
            rate_kbps *= self.get_utilization();
            self.next_probe_time = now + PROBE_INTERVAL;
        } else if rate_kbps > self.configured_kbps * UTILIZATION {
            rate_kbps = self.configured_kbps;
        }
        self.capacity_kbps = self.capacity_kbps.max(rate_kbps).min(self.configured_kbps);
    }

    fn start_drain(&mut self, start_time: LocalTime, queue_delay: Duration) {
        let (queue_delay, [min_share, max_share]) =
            (queue_delay.min(MAX_DRAINED_DELAY), DRAIN_SHARES);
        self.drain_share =
            (queue_delay.div_duration_f64(DRAIN_DURATION)).clamp(min_share, max_share);
        self.drain_period = start_time..start_time + queue_delay.div_f64(self.drain_share);
        (self.previous_window, self.window) = (None, None);
    }
}
