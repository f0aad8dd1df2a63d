//! Rain: random loss, and fades of the downlink and of the uplink.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LOSS_PROBABILITY: f64 = 0.05;
const FADE_MS: i64 = 200;
/// The mean time between fades of the downlink and of the uplink.
const FADE_GAPS_MS: [f64; 2] = [10_000.0, 30_000.0];

/// What one listener receives.
pub struct Channel {
    pub outage_ms: Range<i64>,
    /// The ascending start times of the fades.
    fade_starts_ms: Vec<i64>,
    random: ChaCha8Rng,
}

impl Channel {
    /// Draws the fades during `times_ms`.
    pub fn new(seed: u64, times_ms: Range<i64>, outage_ms: Range<i64>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fade_starts_ms = Vec::new();
        for gap_ms in FADE_GAPS_MS {
            let mut time_ms = times_ms.start;
            while time_ms < times_ms.end {
                time_ms += FADE_MS - (gap_ms * (1.0 - random.random::<f64>()).ln()) as i64;
                fade_starts_ms.push(time_ms);
            }
        }
        fade_starts_ms.sort_unstable();
        Self {
            outage_ms,
            fade_starts_ms,
            random,
        }
    }

    /// Returns the mean share of packets that arrive outside an outage.
    pub fn get_delivery_ratio() -> f64 {
        let clear_shares = FADE_GAPS_MS.map(|gap_ms| gap_ms / (gap_ms + FADE_MS as f64));
        (1.0 - LOSS_PROBABILITY) * clear_shares.iter().product::<f64>()
    }

    /// Returns whether the link is up. The live stream is assumed to repair all random loss, and
    /// nothing of a fade.
    pub fn is_up(&self, time_ms: i64) -> bool {
        let count = (self.fade_starts_ms).partition_point(|&start_ms| start_ms <= time_ms);
        let is_fading = count > 0 && time_ms < self.fade_starts_ms[count - 1] + FADE_MS;
        !is_fading && !self.outage_ms.contains(&time_ms)
    }

    /// Draws whether a repair packet that is sent at `time_ms` arrives.
    pub fn draw_delivery(&mut self, time_ms: i64) -> bool {
        self.is_up(time_ms) && !self.random.random_bool(LOSS_PROBABILITY)
    }
}
