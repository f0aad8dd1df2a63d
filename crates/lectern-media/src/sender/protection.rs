//! Sizes the repair against random loss. `journal/screen-freshness.md` has the measurements.

use super::activity::ScreenActivity;
use super::frame::QueuedFrame;

/// The highest random loss rate that is not an outage. Corrupt packets are lost in addition.
const DESIGN_LOSS_RATE: f64 = 0.05;
/// The highest corruption rate whose protection fits a slot beside a film.
const MAX_CORRUPTION_RATE: f64 = 0.05;
/// Protection of a moving screen's keyframe beyond its mean loss, in standard deviations.
/// Receivers that a fade hit depend on that keyframe, and little idle capacity follows it.
const KEYFRAME_DEVIATION_COUNT: f64 = 4.0;
/// The same for its delta frames. A receiver that lost one before a fade has less time to recover.
const DELTA_DEVIATION_COUNT: f64 = 2.0;

/// Returns the number of repair symbols that follow the source symbols of `frame`.
pub(super) fn count_protection(frame: &QueuedFrame, corruption_rate: f64) -> usize {
    let symbol_count = frame.get_symbol_count() as f64;
    let ScreenActivity::Moving {
        has_frequent_keyframes,
    } = frame.activity
    else {
        return (symbol_count * DESIGN_LOSS_RATE).ceil() as usize;
    };
    let corruption_rate = corruption_rate.min(MAX_CORRUPTION_RATE);
    let deviation_count = if frame.is_keyframe() {
        KEYFRAME_DEVIATION_COUNT
    } else if has_frequent_keyframes {
        // Without corruption, the second keyframe after a fade is margin enough.
        DELTA_DEVIATION_COUNT * corruption_rate / MAX_CORRUPTION_RATE
    } else {
        DELTA_DEVIATION_COUNT
    };
    let loss_count = symbol_count * (DESIGN_LOSS_RATE + corruption_rate);
    (loss_count + deviation_count * loss_count.sqrt()).ceil() as usize
}
