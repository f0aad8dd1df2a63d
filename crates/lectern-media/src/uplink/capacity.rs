//! Estimates the slot's capacity from the delays of echoes.
//!
//! Only a queue in front of the slot counts as evidence, so loss alone never lowers the estimate.
//! `journal/link-adaptation.md` has the measurements.

use std::time::Duration;

use lectern_types::LocalTime;

/// The send time over which the lowest delay is taken. It covers a modem's delivery period.
const WINDOW_DURATION: Duration = Duration::from_millis(125);
/// A longer gap between the send times of two echoes is a fade or an idle slot.
const MAX_ECHO_GAP: Duration = Duration::from_millis(80);
/// The lowest queueing delay that is not taken for jitter, and what a jittery link adds to it.
const MIN_QUEUE_THRESHOLD: Duration = Duration::from_millis(12);
const MAX_JITTER_THRESHOLD: Duration = Duration::from_millis(40);
/// The shortest queue from which a modem is assumed to drop packets.
const MIN_OVERFLOW_DELAY: Duration = Duration::from_millis(50);
/// Measured capacities in this range of the current estimate leave it as it is.
const TOLERATED_RATIOS: std::ops::Range<f64> = 0.96..1.06;
/// The share of a measured capacity that is used. The rest covers the error of the measurement.
const UTILIZATION: f64 = 0.98;
/// The lowest estimate. Audio and control traffic need about this much.
const MIN_RATE_KBPS: f64 = 400.0;
/// The share of the estimate below which the sender does not fill the slot.
const SATURATION_SHARE: f64 = 0.7;
/// A probe sends this many times as fast as the estimate.
const PROBE_GAIN: f64 = 1.5;
/// The queue that a probe builds if the estimate is right, in queue thresholds.
const PROBE_QUEUE_FACTOR: f64 = 2.5;
const MAX_PROBE_DURATION: Duration = Duration::from_millis(500);
/// The time from a measured queue to the next probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// The share of the slot that is left idle while a queue drains.
const DRAIN_SHARE: f64 = 0.25;
const MAX_DRAINED_DELAY: Duration = Duration::from_millis(500);
/// The weight of one window in the average of the downlink's delivery ratio.
const DELIVERY_RATIO_WEIGHT: f64 = 0.125;

/// One own packet that came back.
#[derive(Clone, Copy, Debug)]
pub(super) struct Echo {
    pub send_time: LocalTime,
    pub delay: Duration,
    /// Its size in the slot.
    pub bit_count: u64,
    /// The size of all packets that were sent up to and including it.
    pub total_sent_bit_count: u64,
}

/// The echoes that follow `start` by at most about [`WINDOW_DURATION`].
#[derive(Clone, Copy, Debug)]
struct Window {
    start: Echo,
    end: Echo,
    echoed_bit_count: u64,
    min_delay: Duration,
    max_delay: Duration,
}

impl Window {
    fn new(start: Echo) -> Self {
        Self {
            start,
            end: start,
            echoed_bit_count: 0,
            min_delay: Duration::MAX,
            max_delay: Duration::ZERO,
        }
    }

    fn get_duration(&self) -> Duration {
        self.end.send_time - self.start.send_time
    }

    fn get_sent_bit_count(&self) -> u64 {
        self.end.total_sent_bit_count - self.start.total_sent_bit_count
    }
}

/// A departure from the estimate, after which the next windows show its effect.
#[derive(Clone, Copy, Debug)]
enum Action {
    /// Sends faster, to find out whether the capacity has risen.
    Probe { rate_kbps: f64 },
    /// Sends more slowly, to remove a queue.
    Drain { queue_delay: Duration },
}

#[derive(Debug)]
pub(super) struct CapacityEstimator {
    configured_kbps: f64,
    capacity_kbps: f64,
    /// The delay of an empty queue.
    base_delay: Duration,
    /// The share of the sent bits that comes back while there is no queue.
    delivery_ratio: f64,
    previous_window: Option<Window>,
    window: Option<Window>,
    /// The newest action, until its effect is known.
    action: Option<Action>,
    action_end_time: LocalTime,
    next_probe_time: LocalTime,
}

impl CapacityEstimator {
    pub fn new(configured_kbps: u32, now: LocalTime) -> Self {
        Self {
            configured_kbps: configured_kbps.into(),
            capacity_kbps: configured_kbps.into(),
            base_delay: Duration::MAX,
            delivery_ratio: 1.0,
            previous_window: None,
            window: None,
            action: None,
            action_end_time: now,
            next_probe_time: now,
        }
    }

    /// Returns the estimate, which is never above the configured rate.
    pub fn get_capacity_kbps(&self) -> u32 {
        self.capacity_kbps as u32
    }

    /// Returns the rate at which to send at `now`.
    pub fn get_send_rate_kbps(&self, now: LocalTime) -> u32 {
        (match self.action.filter(|_| now < self.action_end_time) {
            Some(Action::Probe { rate_kbps }) => rate_kbps,
            Some(Action::Drain { .. }) => self.capacity_kbps * (1.0 - DRAIN_SHARE),
            None => self.capacity_kbps,
        }) as u32
    }

    pub fn record_echo(&mut self, now: LocalTime, echo: Echo) {
        self.base_delay = self.base_delay.min(echo.delay);
        let is_continued =
            |window: &&mut Window| echo.send_time - window.end.send_time <= MAX_ECHO_GAP;
        let Some(window) = self.window.as_mut().filter(is_continued) else {
            self.previous_window = None;
            self.window = (echo.send_time >= self.action_end_time).then(|| Window::new(echo));
            return;
        };
        window.end = echo;
        window.echoed_bit_count += echo.bit_count;
        window.min_delay = window.min_delay.min(echo.delay);
        window.max_delay = window.max_delay.max(echo.delay);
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
        if sent_kbps < SATURATION_SHARE * self.capacity_kbps {
            return;
        }
        let [first_queue, queue_delay] = windows.map(|window| window.min_delay - self.base_delay);
        let spread = (first.max_delay - first.min_delay).min(second.max_delay - second.min_delay);
        let threshold = MIN_QUEUE_THRESHOLD + (spread / 2).min(MAX_JITTER_THRESHOLD);
        if queue_delay <= threshold {
            self.delivery_ratio +=
                (echoed_kbps / sent_kbps - self.delivery_ratio) * DELIVERY_RATIO_WEIGHT;
            self.raise_capacity(now, threshold);
        } else if first_queue > threshold {
            // The modem was busy throughout, so what it passed on is the capacity.
            let growth = (queue_delay.as_secs_f64() - first_queue.as_secs_f64())
                / first.get_duration().as_secs_f64();
            let accepted_kbps = match queue_delay < MIN_OVERFLOW_DELAY {
                true => sent_kbps,
                false => sent_kbps.min(echoed_kbps / self.delivery_ratio),
            };
            self.handle_queue(
                now,
                queue_delay,
                accepted_kbps / (1.0 + growth.max(-0.5)),
                sent_kbps,
            );
        }
    }

    /// Adopts a part of the rate of a probe that left no queue, and starts the next probe.
    fn raise_capacity(&mut self, now: LocalTime, threshold: Duration) {
        if let Some(Action::Probe { rate_kbps }) = self.action.take() {
            self.capacity_kbps = match rate_kbps < self.configured_kbps {
                true => self.capacity_kbps.midpoint(rate_kbps),
                false => rate_kbps,
            };
        }
        if self.capacity_kbps < self.configured_kbps && now >= self.next_probe_time {
            let rate_kbps = self.configured_kbps.min(self.capacity_kbps * PROBE_GAIN);
            let excess_share = rate_kbps / self.capacity_kbps - 1.0;
            let duration_s = threshold.as_secs_f64() * PROBE_QUEUE_FACTOR / excess_share;
            let duration =
                Duration::from_secs_f64(duration_s.min(MAX_PROBE_DURATION.as_secs_f64()));
            self.start_action(now + duration, Action::Probe { rate_kbps });
        }
    }

    fn handle_queue(
        &mut self,
        now: LocalTime,
        queue_delay: Duration,
        measured_kbps: f64,
        sent_kbps: f64,
    ) {
        let is_as_estimated = TOLERATED_RATIOS.contains(&(measured_kbps / sent_kbps));
        if let Some(Action::Drain {
            queue_delay: drained_delay,
        }) = self.action
            && queue_delay > drained_delay.mul_f64(0.8)
            && is_as_estimated
        {
            // Draining changed nothing, so the path itself has become longer.
            self.base_delay += queue_delay;
            self.action = None;
            return;
        }
        if !is_as_estimated {
            self.capacity_kbps = (measured_kbps * UTILIZATION)
                .max(MIN_RATE_KBPS)
                .min(self.configured_kbps);
        }
        self.next_probe_time = now + PROBE_INTERVAL;
        let duration = queue_delay.min(MAX_DRAINED_DELAY).div_f64(DRAIN_SHARE);
        self.start_action(now + duration, Action::Drain { queue_delay });
    }

    fn start_action(&mut self, end_time: LocalTime, action: Action) {
        (self.action, self.action_end_time) = (Some(action), end_time);
        (self.previous_window, self.window) = (None, None);
    }
}
