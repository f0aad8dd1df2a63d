//! The loss that a sender assumes at every receiver, and the repair that overcomes it.

use std::time::Duration;

/// The highest random downlink loss rate that is not an outage.
pub(crate) const DESIGN_LOSS_RATE: f64 = 0.05;
/// The length of a fade in rain, which is also the longest that the promises cover.
pub(crate) const DESIGN_FADE_DURATION: Duration = Duration::from_millis(200);
/// The most extra packets by which a second burst starts early, for fades that began before the first.
pub(crate) const MAX_LEAD_PACKET_COUNT: usize = 16;
/// The highest loss rate whose repair fits a slot beside sources at their full rates.
const MAX_REQUIRED_LOSS_RATE: f64 = 0.1;
/// Repair beyond a transfer's mean loss, in standard deviations.
const TRANSFER_DEVIATION_COUNT: f64 = 3.0;

/// Random loss and fades. The default is rain, and no sender assumes less, because its own
/// downlink shows the weather of one campus only.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct LossModel {
    pub loss_rate: f64,
    pub fade_duration: Duration,
}

impl Default for LossModel {
    fn default() -> Self {
        Self {
            loss_rate: DESIGN_LOSS_RATE,
            fade_duration: DESIGN_FADE_DURATION,
        }
    }
}

impl LossModel {
    /// Returns the model for repair that is sent even if it delays frames.
    pub fn limit_to_required(self) -> Self {
        Self {
            loss_rate: self.loss_rate.min(MAX_REQUIRED_LOSS_RATE),
            ..Self::default()
        }
    }

    /// Returns the repair symbols that replace the random loss among `symbol_count` symbols: its
    /// mean, and `deviation_count` standard deviations.
    pub fn count_repair_symbols(self, symbol_count: usize, deviation_count: f64) -> f64 {
        let loss_count = symbol_count as f64 * self.loss_rate / (1.0 - self.loss_rate);
        loss_count + deviation_count * loss_count.sqrt()
    }

    /// Returns the packets that deliver `symbol_count` symbols through random loss.
    pub fn count_transfer_packets(self, symbol_count: usize) -> usize {
        let repair_count = self.count_repair_symbols(symbol_count, TRANSFER_DEVIATION_COUNT);
        symbol_count + repair_count.ceil() as usize
    }
}
