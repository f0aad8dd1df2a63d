//! Decides when a station bids for time slots only to return other stations' questions and answers.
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
    orphan_count: usize,
    /// `None` without orphans, and once the backoff has ended.
    end_time: Option<LocalTime>,
}

impl RelayBackoff {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            orphan_count: 0,
            end_time: None,
        }
    }

    pub(crate) fn is_relaying(&self) -> bool {
        self.orphan_count > 0 && self.end_time.is_none()
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        self.end_time
    }

    /// Sets the number of entries that the station could return. Returns whether its bodies may have changed.
    pub(crate) fn set_orphan_count(&mut self, now: LocalTime, orphan_count: usize) -> bool {
        let was_relaying = self.is_relaying();
        let old_count = std::mem::replace(&mut self.orphan_count, orphan_count);
        if orphan_count > 0 && !was_relaying && (old_count == 0 || orphan_count < old_count) {
            let sample = self.rng.random_range(1.0..MAX_STATION_COUNT);
            self.end_time = Some(now + MAX_BACKOFF.mul_f64(sample.log(MAX_STATION_COUNT)));
        }
        self.end_time
            .take_if(|time| orphan_count == 0 || *time <= now);
        orphan_count != old_count || self.is_relaying() != was_relaying
    }
}
