//! Chooses quantizers that give a stream its quality within its rate ceiling.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::InputFrame;

use super::profile::RatePolicy;

/// The increase of the quantizer that roughly halves a frame's size.
const QUANTIZER_STEPS_PER_HALVING: f64 = 6.0;
/// The weight of the newest delta frame in the running estimate of their complexity.
const DELTA_SMOOTHING: f64 = 0.15;
/// The fraction of the ceiling from which delta frames select the policy's `loaded_chain_duration`.
const LOADED_FRACTION: f64 = 0.6;
/// The highest long-run rate as a fraction of the ceiling.
const CEILING_FRACTION: f64 = 0.957;
/// The size limit of a keyframe and all its delta frames, in seconds at the ceiling. A station that
/// joins must collect them, or wait for the next keyframe.
pub(super) const MAX_CHAIN_S: f64 = 1.5;

/// A size limit is never below this, which any picture meets at the smallest resolution.
const MIN_FRAME_LIMIT_BYTES: f64 = 1000.0;

/// Returns the size limit, in bytes, of a frame that may take `size_s` seconds at `rate_kbps`.
pub(super) fn convert_to_frame_limit(size_s: f64, rate_kbps: u32) -> f64 {
    (size_s * 125.0 * f64::from(rate_kbps)).max(MIN_FRAME_LIMIT_BYTES)
}

/// Returns the quantizer increase that is expected to divide a frame's size by `ratio`.
pub(super) fn get_quantizer_step(ratio: f64) -> f64 {
    QUANTIZER_STEPS_PER_HALVING * ratio.log2()
}

/// A rate controller over chains of one keyframe and its delta frames.
///
/// A frame's complexity is its size extrapolated to quantizer 0. The controller picks the coarser of
/// two quantizers: that of the policy's quality, and the one at which a whole chain fits its budget,
/// less the bytes by which earlier frames exceeded their share. Quality therefore stays level across
/// a chain and does not dip after each keyframe.
pub(super) struct RateController {
    policy: RatePolicy,
    /// The budget of one chain.
    chain_bytes: f64,
    delta_frame_count: f64,
    last_quantizer: f64,
    keyframe_complexity: f64,
    delta_complexity: Option<f64>,
    /// The complexities of the newest delta frames.
    quality_window: VecDeque<f64>,
    /// Bytes produced beyond the ceiling, bounded so that an easy passage earns no long burst.
    excess_bytes: f64,
    /// The number of delta frames since the last keyframe.
    chain_index: f64,
    /// Their total size.
    delta_bytes: f64,
}

impl RateController {
    pub fn new(policy: RatePolicy, ceiling_kbps: u32) -> Self {
        let mut controller = Self {
            chain_bytes: 0.0,
            delta_frame_count: 1.0,
            last_quantizer: policy.initial_quantizer,
            keyframe_complexity: 0.0,
            delta_complexity: None,
            quality_window: VecDeque::new(),
            excess_bytes: 0.0,
            chain_index: 0.0,
            delta_bytes: 0.0,
            policy,
        };
        controller.set_ceiling(ceiling_kbps);
        controller
    }

    pub fn get_policy(&self) -> &RatePolicy {
        &self.policy
    }

    /// Returns the time from the start of the current chain to the keyframe that replaces it.
    pub fn get_chain_duration(&self) -> Duration {
        let is_loaded =
            self.delta_bytes > LOADED_FRACTION * self.chain_index * self.get_frame_bytes();
        self.policy
            .loaded_chain_duration
            .filter(|_| is_loaded)
            .unwrap_or(self.policy.chain_duration)
    }

    /// Changes the ceiling, and keeps the complexities.
    pub fn set_ceiling(&mut self, ceiling_kbps: u32) {
        self.chain_bytes = 125.0 * f64::from(ceiling_kbps) * CEILING_FRACTION * self.get_chain_s();
        self.excess_bytes = 0.0;
    }

    /// Sets the mean time between frames, which is less than a chain's duration.
    pub fn set_frame_interval(&mut self, frame_interval: Duration) {
        self.delta_frame_count = self.get_chain_s() / frame_interval.as_secs_f64() - 1.0;
    }

    /// Returns the quantizer for the next frame, which can be coarser than any codec's.
    pub fn get_quantizer(&self) -> f64 {
        let Some(delta_complexity) = self.delta_complexity else {
            return self.last_quantizer;
        };
        self.get_ceiling_quantizer(delta_complexity)
            .max(self.get_quality_quantizer())
            // A delta frame much finer than its reference re-encodes the whole picture.
            .max(self.last_quantizer - 1.0)
    }

    /// Returns whether the last frame had a quantizer within the policy's range.
    pub fn has_full_quality(&self) -> bool {
        self.last_quantizer <= *self.policy.quantizers.end()
    }

    /// Records that `frame` was encoded at `quantizer`.
    pub fn record_frame(&mut self, frame: &InputFrame, quantizer: f64) {
        let byte_count = frame.data.len() as f64;
        let complexity = byte_count * (quantizer / QUANTIZER_STEPS_PER_HALVING).exp2();
        self.last_quantizer = quantizer;
        if frame.reference_distance == 0 {
            self.keyframe_complexity = complexity;
            (self.chain_index, self.delta_bytes) = (0.0, 0.0);
        } else {
            let estimate = self.delta_complexity.get_or_insert(complexity);
            *estimate += DELTA_SMOOTHING * (complexity - *estimate);
            self.quality_window.push_front(complexity);
            self.quality_window.truncate(
                self.policy
                    .equivalent_rate
                    .map_or(0, |rate| rate.window_length as f64 as usize),
            );
            self.chain_index += 1.0;
            self.delta_bytes += byte_count;
        }
        self.excess_bytes = (self.excess_bytes + byte_count - self.get_frame_bytes())
            .clamp(-self.chain_bytes / 2.0, self.chain_bytes * 2.0);
    }

    fn get_quality_quantizer(&self) -> f64 {
        let (finest, coarsest) = self.policy.quantizers.clone().into_inner();
        let Some(weights) = self.policy.equivalent_rate else {
            return finest;
        };
        let delta_complexity =
            self.quality_window.iter().sum::<f64>() / self.quality_window.len() as f64;
        let chain_complexity =
            weights.keyframe_weight * self.get_chain_s() * self.keyframe_complexity
                + weights.delta_weight * self.delta_frame_count * delta_complexity;
        let quantizer = get_quantizer_step(chain_complexity / self.chain_bytes).max(finest);
        let descent = (self.last_quantizer - quantizer).max(0.0);
        (quantizer + (1.0 - weights.descent_fraction) * descent).min(coarsest)
    }

    fn get_ceiling_quantizer(&self, delta_complexity: f64) -> f64 {
        let chain_complexity = self.keyframe_complexity + self.delta_frame_count * delta_complexity;
        let keyframe_excess =
            self.chain_bytes * self.keyframe_complexity / chain_complexity - self.get_frame_bytes();
        let planned_excess =
            keyframe_excess * (1.0 - self.chain_index / self.delta_frame_count).max(0.0);
        let budget =
            (self.chain_bytes + planned_excess - self.excess_bytes).max(self.chain_bytes / 4.0);
        get_quantizer_step(chain_complexity / budget)
    }

    /// Returns the duration of a chain at the ceiling.
    fn get_chain_s(&self) -> f64 {
        self.policy.chain_duration.as_secs_f64().min(MAX_CHAIN_S)
    }

    fn get_frame_bytes(&self) -> f64 {
        self.chain_bytes / (self.delta_frame_count + 1.0)
    }
}
