//! Decides when the downlink may be read in batches.
//!
//! A wake-up costs far more than the datagram that causes it, and audio and video wait for their
//! playout times anyway. See `journal/station-loop.md`.

use std::ops::Range;
use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{LocalTime, Slot};

/// One audio frame, so that each batch outputs one frame per source. It also applies while video
/// recovers from a fade, and while a slide arrives.
pub(super) const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// The interval of a station that feeds neither an RTP output nor a browser, so pacing is irrelevant.
pub(super) const UNPACED_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Replaces it while a deck is shown. A page turn is one packet, which waits half of this on average.
pub(super) const DECK_BATCH_INTERVAL: Duration = Duration::from_millis(12);
/// Silences in a slot that count as a fade. After a longer one, its holder has stopped sending.
const FADE_DURATIONS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(1);
/// Time after a fade in which audio copies arrive just before their deadlines.
const AUDIO_RECOVERY_TIME: Duration = Duration::from_millis(100);
/// Time after a fade, and after a missed deadline, in which stalled video may still be repaired.
const VIDEO_RECOVERY_TIME: Duration = Duration::from_secs(1);

/// The recent arrivals of media packets.
#[derive(Default)]
pub(super) struct MediaArrivals {
    last_times: [Option<LocalTime>; SLOT_COUNT],
    fade_end_time: Option<LocalTime>,
    /// The deadline of each slot's newest output video frame.
    video_deadlines: [Option<LocalTime>; SLOT_COUNT],
}

impl MediaArrivals {
    pub fn record_arrival(&mut self, slot: Slot, time: LocalTime) {
        let previous_time = self.last_times[slot.index()].replace(time);
        if previous_time <= Some(time - FADE_DURATIONS.start) {
            self.fade_end_time = Some(time);
        }
    }

    pub fn record_video_output(&mut self, slot: Slot, deadline: LocalTime) {
        self.video_deadlines[slot.index()] = Some(deadline);
    }

    /// Returns whether repair may still complete a video frame just before its deadline.
    pub fn is_video_recovering(&self, now: LocalTime) -> bool {
        let stall_times = now - VIDEO_RECOVERY_TIME..now;
        let mut deadlines = self.video_deadlines.iter().flatten();
        self.fade_end_time > Some(stall_times.start)
            && deadlines.any(|deadline| stall_times.contains(deadline))
    }

    pub fn is_media_arriving(&self, now: LocalTime) -> bool {
        self.iter_silences(now)
            .any(|silence| silence < BATCH_INTERVAL)
    }

    /// Returns whether a slot's audio is recovering from a fade, or is in one and `is_paced`.
    ///
    /// Waiting for the end of a slot's silence takes a wake-up for each datagram of the other slots. That
    /// saves at most two frames, which matter only to a listener that plays them.
    pub fn is_audio_recovering(&self, now: LocalTime, is_paced: bool) -> bool {
        let is_fade = |silence| FADE_DURATIONS.contains(&silence);
        self.fade_end_time > Some(now - AUDIO_RECOVERY_TIME)
            || (is_paced && self.iter_silences(now).any(is_fade))
    }

    fn iter_silences(&self, now: LocalTime) -> impl Iterator<Item = Duration> {
        self.last_times
            .iter()
            .flatten()
            .map(move |&time| now - time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the steady milliseconds out of 2,000 in which one of two slots has a `gap_ms`.
    fn list_steady_times(gap_ms: Range<i64>, is_paced: bool) -> impl Iterator<Item = i64> {
        let mut arrivals = MediaArrivals::default();
        (0..2000).filter(move |time_ms| {
            let now = LocalTime::from_micros(1000 * time_ms);
            arrivals.record_arrival(Slot::ALL[0], now);
            if !gap_ms.contains(time_ms) {
                arrivals.record_arrival(Slot::ALL[1], now);
            }
            !arrivals.is_audio_recovering(now, is_paced)
        })
    }

    #[test]
    fn batching_pauses_at_the_start_and_around_a_fade_of_one_slot() {
        assert!(list_steady_times(501..700, true).eq((100..550).chain(800..2000)));
    }

    #[test]
    fn video_recovers_only_while_it_is_stalled_after_a_fade() {
        let (mut arrivals, slot) = (MediaArrivals::default(), Slot::ALL[0]);
        let now = LocalTime::from_micros(300_000);
        for time_ms in 0..=300 {
            arrivals.record_arrival(slot, LocalTime::from_micros(1000 * time_ms));
        }
        arrivals.record_video_output(slot, now - BATCH_INTERVAL);
        assert!(arrivals.is_video_recovering(now) && !arrivals.is_audio_recovering(now, true));
        assert!(
            arrivals.is_media_arriving(now) && !arrivals.is_media_arriving(now + BATCH_INTERVAL)
        );
        assert!(!arrivals.is_video_recovering(now + VIDEO_RECOVERY_TIME / 4 * 3));
        arrivals.record_video_output(slot, now + BATCH_INTERVAL);
        assert!(!arrivals.is_video_recovering(now));
    }

    #[test]
    fn batching_resumes_after_a_holder_has_left() {
        assert!(list_steady_times(501..2000, true).eq((100..550).chain(1500..2000)));
    }

    #[test]
    fn unpaced_batching_continues_while_a_holder_is_silent() {
        assert!(list_steady_times(501..2000, false).eq(100..2000));
        assert!(list_steady_times(501..700, false).eq((100..700).chain(800..2000)));
    }
}
