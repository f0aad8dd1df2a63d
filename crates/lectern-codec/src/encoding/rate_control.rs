//! Chooses quantizers so that a stream's long-run rate equals its target.

/// The increase of the H.264 quantizer that roughly halves a frame's size.
const QUANTIZER_STEPS_PER_HALVING: f64 = 6.0;
/// The weight of the newest delta frame in the running estimate of their complexity.
const DELTA_SMOOTHING: f64 = 0.15;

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

/// A rate controller over groups of one keyframe and its delta frames.
///
/// A frame's complexity is its size extrapolated to quantizer 0. The controller picks the quantizer
/// at which a whole group fits its budget, less the bytes by which earlier frames exceeded their
/// share. Quality therefore stays level across a group and does not dip after each keyframe.
pub(super) struct RateController {
    group_bytes: f64,
    delta_frame_count: f64,
    last_quantizer: f64,
    keyframe_complexity: f64,
    delta_complexity: Option<f64>,
    /// Bytes produced beyond the target rate, bounded so that an easy passage earns no long burst.
    excess_bytes: f64,
    /// The number of delta frames since the last keyframe.
    group_position: f64,
}

impl RateController {
    /// Creates a controller for a mean of `frame_bytes` and a keyframe every `group_length` frames.
    pub fn new(frame_bytes: f64, group_length: u32, initial_quantizer: u8) -> Self {
        Self {
            group_bytes: frame_bytes * f64::from(group_length),
            delta_frame_count: f64::from(group_length - 1),
            last_quantizer: initial_quantizer.into(),
            keyframe_complexity: 0.0,
            delta_complexity: None,
            excess_bytes: 0.0,
            group_position: 0.0,
        }
    }

    /// Changes the mean frame size to `frame_bytes`, and keeps the complexities.
    pub fn set_frame_bytes(&mut self, frame_bytes: f64) {
        self.group_bytes = frame_bytes * (self.delta_frame_count + 1.0);
        self.excess_bytes = 0.0;
    }

    /// Changes the frame rate: the same group now has `group_length` frames, which is more than 1.
    pub fn set_group_length(&mut self, group_length: f64) {
        self.delta_frame_count = group_length - 1.0;
    }

    /// Returns the quantizer for the next frame, which can be outside the range of H.264.
    pub fn get_quantizer(&self) -> f64 {
        let Some(delta_complexity) = self.delta_complexity else {
            return self.last_quantizer;
        };
        let group_complexity = self.keyframe_complexity + self.delta_frame_count * delta_complexity;
        let keyframe_excess =
            self.group_bytes * self.keyframe_complexity / group_complexity - self.get_frame_bytes();
        let planned_excess =
            keyframe_excess * (1.0 - self.group_position / self.delta_frame_count).max(0.0);
        let budget =
            (self.group_bytes + planned_excess - self.excess_bytes).max(self.group_bytes / 4.0);
        // A delta frame much finer than its reference re-encodes the whole picture.
        get_quantizer_step(group_complexity / budget).max(self.last_quantizer - 1.0)
    }

    /// Records that a frame took `byte_count` bytes at `quantizer`.
    pub fn record_frame(&mut self, byte_count: usize, quantizer: u8, is_keyframe: bool) {
        let complexity =
            byte_count as f64 * (f64::from(quantizer) / QUANTIZER_STEPS_PER_HALVING).exp2();
        self.last_quantizer = quantizer.into();
        if is_keyframe {
            self.keyframe_complexity = complexity;
            self.group_position = 0.0;
        } else {
            let estimate = self.delta_complexity.get_or_insert(complexity);
            *estimate += DELTA_SMOOTHING * (complexity - *estimate);
            self.group_position += 1.0;
        }
        self.excess_bytes = (self.excess_bytes + byte_count as f64 - self.get_frame_bytes())
            .clamp(-self.group_bytes / 2.0, self.group_bytes * 2.0);
    }

    fn get_frame_bytes(&self) -> f64 {
        self.group_bytes / (self.delta_frame_count + 1.0)
    }
}
