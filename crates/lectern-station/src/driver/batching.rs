//! Decides when the downlink may be read in batches.
//!
//! A wake-up costs far more than the datagram that causes it, and audio and video wait for their
//! playout times anyway. See `journal/station-loop.md`.

use std::time::Duration;

use lectern_types::LocalTime;

/// One audio frame, so that each batch outputs one frame per source.
pub(super) const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Silence that counts as a fade.
const MIN_GAP: Duration = Duration::from_millis(50);
/// Time after a fade in which repair packets arrive just before their deadlines.
const RECOVERY_TIME: Duration = Duration::from_millis(250);

/// The recent arrivals on the downlink.
pub(super) struct Arrivals {
    pub last_time: LocalTime,
    gap_end_time: LocalTime,
}

impl Arrivals {
    pub fn new(now: LocalTime) -> Self {
        Self {
            last_time: now,
            gap_end_time: now,
        }
    }

    pub fn record_arrival(&mut self, time: LocalTime) {
        if time - self.last_time >= MIN_GAP {
            self.gap_end_time = time;
        }
        self.last_time = time;
    }

    /// Returns whether datagrams are arriving and no fade is being repaired.
    pub fn is_steady(&self, now: LocalTime) -> bool {
        now - self.last_time < BATCH_INTERVAL && now - self.gap_end_time >= RECOVERY_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batching_pauses_at_the_start_during_a_fade_and_after_it() {
        let mut arrivals = Arrivals::new(LocalTime::default());
        let is_steady = |&time_ms: &i64| {
            let now = LocalTime::from_micros(1000 * time_ms);
            if !(501..700).contains(&time_ms) {
                arrivals.record_arrival(now);
            }
            arrivals.is_steady(now)
        };
        assert!((0..1000).filter(is_steady).eq((250..510).chain(950..1000)));
    }
}
