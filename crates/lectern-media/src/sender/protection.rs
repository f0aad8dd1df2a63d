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
/// The same for a keyframe that the next one follows soon.
const FREQUENT_KEYFRAME_DEVIATION_COUNT: f64 = 2.0;
/// Protection of each symbol of a delta frame between frequent keyframes, beyond its mean loss.
const FILM_MARGIN: f64 = 0.03;

/// Returns the number of repair symbols that follow the source symbols of `frame`.
pub(super) fn count_protection(frame: &QueuedFrame, excess_loss_rate: f64) -> usize {
    let symbol_count = frame.get_symbol_count() as f64;
    let ScreenActivity::Moving(keyframe_rate) = frame.activity else {
        return (symbol_count * DESIGN_LOSS_RATE).ceil() as usize;
    };
    let excess_loss_rate = excess_loss_rate.min(MAX_EXCESS_LOSS_RATE);
    let loss_count = symbol_count * (DESIGN_LOSS_RATE + excess_loss_rate);
    let add_deviations = |deviation_count: f64| loss_count + deviation_count * loss_count.sqrt();
    // Without excess loss, the second of frequent keyframes after a fade is margin enough.
    let frequent_deviation_count = DELTA_DEVIATION_COUNT * excess_loss_rate / MAX_EXCESS_LOSS_RATE;
    let count = match (keyframe_rate, frame.is_keyframe()) {
        (KeyframeRate::Frequent, true) => {
            add_deviations(FREQUENT_KEYFRAME_DEVIATION_COUNT + frequent_deviation_count)
        }
        (KeyframeRate::Frequent, false) => {
            let count = add_deviations(frequent_deviation_count) + FILM_MARGIN * symbol_count;
            // Rounding up each of 25 small frames a second would take a third of video's repair.
            // Protection covers the chain, so the fraction can go to a later frame.
            let remainder =
                (frame.first_sequence as f64 * (DESIGN_LOSS_RATE + FILM_MARGIN)).fract();
            (count + remainder).floor()
        }
        (_, true) => add_deviations(KEYFRAME_DEVIATION_COUNT),
        (_, false) => add_deviations(DELTA_DEVIATION_COUNT),
    };
    count.ceil() as usize
}
