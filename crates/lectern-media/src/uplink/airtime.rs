//! Measures the capacity from the airtime of single packets, which builds no queue as a probe does.
//!
//! A packet's delay is that of the path plus its airtime. Jitter and queues only add to it, so each
//! echo gives a lower bound of the capacity.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::SLOW_SLOT_RATE_KBPS;

/// Covers the jitter that the fastest packet itself had.
const BASE_DELAY_ERROR_MS: f64 = 0.3;
/// The share of a bound that is adopted for a slow slot.
const SLOW_UTILIZATION: f64 = 0.95;
/// The same for a faster one, whose airtimes are short beside their errors. Probes find the rest.
const UTILIZATION: f64 = 0.8;
/// A smaller rise is not worth new settings.
const MIN_GAIN: f64 = 1.04;
/// A bound of this share of the estimate shows that jitter does not hide the airtime.
const MIN_MATCHING_SHARE: f64 = 0.65;
/// The weight of one bound in the share of those that match.
const MATCH_WEIGHT: f64 = 0.125;
/// A fall of the estimate to this share, this soon after a rise, refutes the bound. A token bucket
/// limits the rate, but passes a single packet at once.
const REFUTATION_SHARE: f64 = 0.75;
const REFUTATION_TIMEOUT: Duration = Duration::from_millis(1200);
/// The time for which only probes raise the estimate after that.
const DISTRUST_DURATION: Duration = Duration::from_secs(600);
/// A slot that is not full is judged by this many packets of at least this size.
const SAMPLE_COUNT: usize = 64;
const MIN_SAMPLE_BIT_COUNT: u64 = 2400;
/// Airtime explains their delays if the median bound is this share of the best. Jitter, bursts and
/// a longer path spread the bounds much further.
const MIN_MEDIAN_SHARE: f64 = 0.65;

#[derive(Debug, Default)]
pub(super) struct AirtimeMeter {
    /// The size of the packet that had the lowest delay.
    base_bit_count: u64,
    /// The highest rate that has passed without a queue since. It bounds that packet's airtime.
    passed_kbps: f64,
    /// The moving average of the share of the bounds that were well under the estimate.
    mismatch_share: f64,
    /// When a bound last raised the estimate, and to which rate.
    rise: Option<(LocalTime, f64)>,
    refutation_time: Option<LocalTime>,
    /// The bounds of the newest packets, up to [`SAMPLE_COUNT`].
    samples_kbps: VecDeque<f64>,
}

impl AirtimeMeter {
    /// Returns the capacity in kbit/s that an echo proves. `base_delay` includes its `delay`.
    pub fn measure_rate(&mut self, bit_count: u64, delay: Duration, base_delay: Duration) -> f64 {
        if delay == base_delay {
            (self.base_bit_count, self.passed_kbps) = (bit_count, 0.0);
        }
        let base_airtime_ms = self.base_bit_count as f64 / self.passed_kbps;
        let excess_ms = 1000.0 * (delay - base_delay).as_secs_f64();
        if bit_count >= MIN_SAMPLE_BIT_COUNT && excess_ms > 0.0 {
            if self.samples_kbps.len() == SAMPLE_COUNT {
                self.samples_kbps.pop_front();
            }
            // Leaving out the base packet's airtime errs towards no fall.
            self.samples_kbps.push_back(bit_count as f64 / excess_ms);
        }
        bit_count as f64 / (excess_ms + base_airtime_ms + BASE_DELAY_ERROR_MS)
    }

    /// Returns the rate to use if the airtime of the newest packets stands out from their jitter.
    /// That shows a fall of the capacity to a sender whose `sent_kbps` build no queue.
    pub fn find_visible_rate(&self, sent_kbps: f64) -> Option<f64> {
        let mut samples_kbps = Vec::from(self.samples_kbps.clone());
        samples_kbps.sort_by(f64::total_cmp);
        let best_kbps = *samples_kbps.get(SAMPLE_COUNT - 1)?;
        let is_visible = samples_kbps[SAMPLE_COUNT / 2] >= best_kbps * MIN_MEDIAN_SHARE;
        (is_visible && best_kbps > sent_kbps).then_some(best_kbps * UTILIZATION)
    }

    /// Forgets the packets so far. Those of a full slot may have waited in its queue.
    pub fn clear_samples(&mut self) {
        self.samples_kbps.clear();
    }

    /// Records that `sent_kbps` were sent without a queue.
    pub fn record_passed_rate(&mut self, sent_kbps: f64) {
        self.passed_kbps = self.passed_kbps.max(sent_kbps);
    }

    /// Records the best bound of a period without a queue. Returns the rate that replaces
    /// `estimate_kbps`, if that is too low.
    pub fn update_estimate(
        &mut self,
        now: LocalTime,
        bound_kbps: f64,
        estimate_kbps: f64,
    ) -> Option<f64> {
        let is_trusted = (self.refutation_time).is_none_or(|time| now - time > DISTRUST_DURATION);
        let is_mismatch = !is_trusted || bound_kbps < estimate_kbps * MIN_MATCHING_SHARE;
        self.mismatch_share += (f64::from(is_mismatch) - self.mismatch_share) * MATCH_WEIGHT;
        let rate_kbps = (bound_kbps * SLOW_UTILIZATION)
            .min(SLOW_SLOT_RATE_KBPS.into())
            .max(bound_kbps * UTILIZATION);
        if !is_trusted || rate_kbps < estimate_kbps * MIN_GAIN {
            return None;
        }
        self.rise = Some((now, rate_kbps));
        Some(rate_kbps)
    }

    /// Returns whether most bounds are tight, so that a probe would find nothing new.
    pub fn is_precise(&self) -> bool {
        self.mismatch_share < 0.5
    }

    /// Records that a queue has lowered the estimate to `estimate_kbps`.
    pub fn record_fall(&mut self, now: LocalTime, estimate_kbps: f64) {
        if let Some((time, rate_kbps)) = self.rise
            && now - time < REFUTATION_TIMEOUT
            && estimate_kbps < rate_kbps * REFUTATION_SHARE
        {
            self.refutation_time = Some(now);
        }
        self.mismatch_share = 0.0;
        self.clear_samples();
    }
}
