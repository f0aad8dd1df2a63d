//! Decides when the downlink may be read in batches.
//!
//! A wake-up costs far more than the datagram that causes it, and audio and video wait for their
//! playout times anyway. See `journal/station-loop.md`.

use std::ops::Range;
use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{LocalTime, Slot};

/// One audio frame, so that each batch outputs one frame per source.
pub(super) const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Silences in a slot that count as a fade. After a longer one, its holder has stopped sending.
const FADE_DURATIONS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(1);
/// Time after a fade in which repair packets arrive just before their deadlines.
const RECOVERY_TIME: Duration = Duration::from_millis(250);

/// The recent arrivals of media packets.
#[derive(Default)]
pub(super) struct MediaArrivals {
    last_times: [Option<LocalTime>; SLOT_COUNT],
    recovery_end_time: Option<LocalTime>,
}

impl MediaArrivals {
    pub fn record_arrival(&mut self, slot: Slot, time: LocalTime) {
        let previous_time = self.last_times[slot.index()].replace(time);
        if previous_time <= Some(time - FADE_DURATIONS.start) {
            self.recovery_end_time = Some(time + RECOVERY_TIME);
        }
    }

    /// Returns whether media is arriving and no slot is in a fade or recovering from one.
    pub fn is_steady(&self, now: LocalTime) -> bool {
        let mut silences = self.last_times.iter().flatten().map(|&time| now - time);
        self.recovery_end_time <= Some(now)
            && silences.clone().any(|silence| silence < BATCH_INTERVAL)
            && !silences.any(|silence| FADE_DURATIONS.contains(&silence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the steady milliseconds out of 2,000 in which one of two slots has a `gap_ms`.
    fn list_steady_times(gap_ms: Range<i64>) -> impl Iterator<Item = i64> {
        let mut arrivals = MediaArrivals::default();
        (0..2000).filter(move |time_ms| {
            let now = LocalTime::from_micros(1000 * time_ms);
            arrivals.record_arrival(Slot::ALL[0], now);
            if !gap_ms.contains(time_ms) {
                arrivals.record_arrival(Slot::ALL[1], now);
            }
            arrivals.is_steady(now)
        })
    }

    #[test]
    fn batching_pauses_at_the_start_and_around_a_fade_of_one_slot() {
        assert!(list_steady_times(501..700).eq((250..550).chain(950..2000)));
    }

    #[test]
    fn batching_resumes_after_a_holder_has_left() {
        assert!(list_steady_times(501..2000).eq((250..550).chain(1500..2000)));
    }
}
