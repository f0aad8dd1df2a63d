//! Sizes the repair against random loss. `journal/repair-scheduling.md` has the measurements.

use super::activity::{KeyframeRate, ScreenActivity};
use super::frame::QueuedFrame;
use crate::link::DESIGN_LOSS_RATE;

/// The highest excess loss rate whose protection fits a slot beside a film.
pub(super) const MAX_EXCESS_LOSS_RATE: f64 = 0.05;
/// Protection of a moving screen's keyframe beyond its mean loss, in standard deviations.
/// Receivers that a fade hit depend on that keyframe, and little idle capacity follows it.
const KEYFRAME_DEVIATION_COUNT: f64 = 4.0;
/// The same for its delta frames. A receiver that lost one before a fade has less time to recover.
const DELTA_DEVIATION_COUNT: f64 = 2.0;

/// Returns the number of repair symbols that follow the source symbols of `frame`.
pub(super) fn count_protection(frame: &QueuedFrame, excess_loss_rate: f64) -> usize {
    let symbol_count = frame.get_symbol_count() as f64;
    let ScreenActivity::Moving(keyframe_rate) = frame.activity else {
        return (symbol_count * DESIGN_LOSS_RATE).ceil() as usize;
    };
    let excess_loss_rate = excess_loss_rate.min(MAX_EXCESS_LOSS_RATE);
    let deviation_count = match (keyframe_rate, frame.is_keyframe()) {
        (_, true) => KEYFRAME_DEVIATION_COUNT,
        // Without excess loss, the second keyframe after a fade is margin enough.
        (KeyframeRate::Frequent, false) => {
            DELTA_DEVIATION_COUNT * excess_loss_rate / MAX_EXCESS_LOSS_RATE
        }
        (_, false) => DELTA_DEVIATION_COUNT,
    };
    let loss_count = symbol_count * (DESIGN_LOSS_RATE + excess_loss_rate);
    (loss_count + deviation_count * loss_count.sqrt()).ceil() as usize
}
