//! Lowers the encoders' rates while random loss needs more repair than they leave.
//!
//! `journal/rates-under-loss.md` has the measurements.

use std::time::Duration;

use lectern_fec::STREAM_COUNT;
use lectern_types::LocalTime;

use super::MediaSender;
use super::adaptation::get_picture_rate_kbps;
use crate::get_media_rates;

/// The time over which the sources' rates are measured. It spans a keyframe of most streams.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(3);
/// Up to this loss rate the encoders keep their rates. It is above the error of measuring 5%.
const MAX_FULL_RATE_LOSS_RATE: f64 = 0.075;
/// Lowered rates return under this one.
const RETURN_LOSS_RATE: f64 = 0.06;
/// Frames then take at most this share of the capacity, less the loss rate times the slope. That
/// leaves room to repeat each video frame.
const LOSSLESS_SOURCE_SHARE: f64 = 0.49;
const SOURCE_SHARE_SLOPE: f64 = 0.3;
/// The scale is a multiple of this, and rises by at least two steps, so that encoders keep their settings.
const STEP_PERCENT: u32 = 10;
const MIN_PERCENT: u32 = 30;

/// The factor on the video and screen rates.
#[derive(Debug)]
pub(super) struct SourceScale {
    percent: u32,
    start_time: LocalTime,
    /// The size of each stream's frames since `start_time`.
    pub byte_counts: [usize; STREAM_COUNT],
}

impl SourceScale {
    pub fn new(now: LocalTime) -> Self {
        Self {
            percent: 100,
            start_time: now,
            byte_counts: [0; STREAM_COUNT],
        }
    }
}

/// Returns the share of the capacity beyond audio and control that frames may take at `loss_rate`.
fn compute_source_share(loss_rate: f64) -> f64 {
    LOSSLESS_SOURCE_SHARE - SOURCE_SHARE_SLOPE * loss_rate
}

impl MediaSender {
    /// Returns the share of the video and screen rates that the measured loss leaves to the encoders.
    pub fn get_source_percent(&self) -> u32 {
        self.source_scale.percent
    }

    /// Sets the scale at the end of each measurement. It follows what the sources really send, so
    /// a codec that stays far under its ceiling keeps its quality.
    pub(super) fn update_source_scale(&mut self, now: LocalTime) {
        let (loss_rate, is_slot_slow) = (self.loss_model.loss_rate, self.is_slot_slow());
        let scale = &mut self.source_scale;
        let duration = now - scale.start_time;
        if duration < MEASUREMENT_DURATION {
            return;
        }
        let rates = get_media_rates(self.link.rate_kbps);
        let ceilings_kbps = [rates.video_kbps, rates.screen_kbps];
        let byte_counts = std::mem::take(&mut scale.byte_counts);
        scale.start_time = now;
        // An outside encoder ignores the scale, so the ceiling bounds what is inferred from its rate.
        let unscaled_kbps: f64 = (byte_counts.into_iter().zip(ceilings_kbps))
            .map(|(byte_count, ceiling_kbps)| {
                let rate_kbps = byte_count as f64 / 125.0 / duration.as_secs_f64();
                (rate_kbps * 100.0 / f64::from(scale.percent)).min(ceiling_kbps.into())
            })
            .sum();
        let max_loss_rate = match scale.percent {
            100 => MAX_FULL_RATE_LOSS_RATE,
            _ => RETURN_LOSS_RATE,
        };
        if loss_rate <= max_loss_rate || is_slot_slow {
            scale.percent = 100;
            return;
        }
        let picture_kbps = f64::from(get_picture_rate_kbps(self.link.rate_kbps));
        let fitting_percent =
            100.0 * picture_kbps * compute_source_share(loss_rate) / unscaled_kbps;
        let percent = (fitting_percent / f64::from(STEP_PERCENT))
            .round()
            .min(100.0) as u32
            * STEP_PERCENT;
        if percent != scale.percent + STEP_PERCENT {
            scale.percent = percent.clamp(MIN_PERCENT, 100);
        }
    }
}
