//! Decides when a station bids for time slots only to return entries that the presenter lacks.
//!
//! Every station notices at once what a new presenter lacks. So each waits for a random time, and
//! starts again whenever another one has returned something.

use std::time::Duration;

use lectern_types::LocalTime;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_BACKOFF: Duration = Duration::from_secs(6);
/// The density of the backoff grows by this factor over its range, so that of this many stations
/// only a few start within one round trip of the first.
const MAX_STATION_COUNT: f64 = 1000.0;

#[derive(Debug)]
pub(crate) struct RelayBackoff {
    rng: ChaCha8Rng,
    missing_count: usize,
    /// `None` while nothing is missing, and once the backoff has ended.
    end_time: Option<LocalTime>,
}

impl RelayBackoff {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            missing_count: 0,
            end_time: None,
        }
    }

    pub(crate) fn is_relaying(&self) -> bool {
        self.missing_count > 0 && self.end_time.is_none()
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        self.end_time
    }

    /// Sets the number of entries that the presenter lacks and the station could return.
    pub(crate) fn set_missing_count(&mut self, now: LocalTime, missing_count: usize) {
        let was_relaying = self.is_relaying();
        let old_count = std::mem::replace(&mut self.missing_count, missing_count);
        if missing_count > 0 && !was_relaying && (old_count == 0 || missing_count < old_count) {
            let sample = self.rng.random_range(1.0..MAX_STATION_COUNT);
            self.end_time = Some(now + MAX_BACKOFF.mul_f64(sample.log(MAX_STATION_COUNT)));
        }
        self.end_time
            .take_if(|time| missing_count == 0 || *time <= now);
    }
}
