//! Limits video from an encoder that does not follow a fall of the slot's capacity.

use std::time::Duration;

use lectern_types::LocalTime;

/// The share of the capacity beyond audio and control that video may take. The screen and repair
/// need the rest.
const MAX_VIDEO_SHARE: f64 = 0.45;
/// The time of unused rate that a later frame may spend.
const MAX_CREDIT_DURATION: Duration = Duration::from_secs(1);

/// A token bucket. Only a keyframe may overdraw it.
#[derive(Debug)]
pub(super) struct VideoLimit {
    rate_bps: f64,
    /// When the admitted frames would have been sent at `rate_bps`.
    finish_time: LocalTime,
}

impl VideoLimit {
    pub fn new(now: LocalTime, picture_rate_kbps: u32) -> Self {
        Self {
            rate_bps: f64::from(picture_rate_kbps) * 1000.0 * MAX_VIDEO_SHARE,
            finish_time: now - MAX_CREDIT_DURATION,
        }
    }

    /// Charges a frame to the limit and returns true, if it is to be sent.
    pub fn admit_frame(&mut self, now: LocalTime, byte_count: usize, is_keyframe: bool) -> bool {
        let start_time = self.finish_time.max(now - MAX_CREDIT_DURATION);
        let finish_time =
            start_time + Duration::from_secs_f64(8.0 * byte_count as f64 / self.rate_bps);
        let is_admitted = now >= if is_keyframe { start_time } else { finish_time };
        if is_admitted {
            self.finish_time = finish_time;
        }
        is_admitted
    }
}
