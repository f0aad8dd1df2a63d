//! Delays a capture's sound while it arrives in bursts, between the pictures of a slow connection.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_codec::SAMPLE_RATE;
use lectern_types::LocalTime;

const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// A stall of a computer touches fewer windows.
const WINDOW_COUNT: usize = 3;
/// A larger spread of arrivals, or a larger step of timestamps, is a new start.
const MAX_SPREAD: Duration = Duration::from_millis(1500);
/// Covers a burst that is later than those measured, since each change of the delay is audible.
const MARGIN: Duration = Duration::from_millis(30);

/// The range of the arrival times minus the media times of the blocks that arrived from `start_time` on.
#[derive(Clone, Copy)]
struct Window {
    start_time: LocalTime,
    min_origin: LocalTime,
    max_origin: LocalTime,
}

#[derive(Default)]
pub(crate) struct SoundBacklog {
    /// The timestamp and the media time of the previous block.
    previous_block: Option<(u32, Duration)>,
    /// Oldest first. The last one is incomplete.
    windows: VecDeque<Window>,
    /// When media time 0 plays, while the sound is delayed.
    play_origin: Option<LocalTime>,
}

impl SoundBacklog {
    /// Returns when the block plays, or `None` unless arrivals keep varying by more than `max_jitter`.
    pub fn assign_play_time(
        &mut self,
        rtp_timestamp: u32,
        arrival_time: LocalTime,
        max_jitter: Duration,
    ) -> Option<LocalTime> {
        let media_time = self.advance_media_time(rtp_timestamp);
        let origin = arrival_time - media_time;
        match self.windows.back_mut() {
            Some(window) if arrival_time - window.start_time < WINDOW_DURATION => {
                window.min_origin = window.min_origin.min(origin);
                window.max_origin = window.max_origin.max(origin);
            }
            _ => {
                if self.windows.len() == WINDOW_COUNT {
                    self.play_origin = self.choose_play_origin(max_jitter);
                    self.windows.pop_front();
                }
                self.windows.push_back(Window {
                    start_time: arrival_time,
                    min_origin: origin,
                    max_origin: origin,
                });
            }
        }
        Some(self.play_origin? + media_time)
    }

    fn advance_media_time(&mut self, rtp_timestamp: u32) -> Duration {
        let media_time = self.previous_block.and_then(|(timestamp, media_time)| {
            let step = Duration::from_secs(rtp_timestamp.wrapping_sub(timestamp).into());
            let step = step / SAMPLE_RATE;
            (step < MAX_SPREAD).then_some(media_time + step)
        });
        if media_time.is_none() {
            *self = Self::default();
        }
        let media_time = media_time.unwrap_or_default();
        self.previous_block = Some((rtp_timestamp, media_time));
        media_time
    }

    fn choose_play_origin(&self, max_jitter: Duration) -> Option<LocalTime> {
        let is_bursty = |window: &Window| window.max_origin - window.min_origin > max_jitter;
        let is_needed = match self.play_origin {
            Some(_) => self.windows.iter().any(is_bursty),
            None => self.windows.iter().all(is_bursty),
        };
        let min_origin = self.windows.iter().map(|window| window.min_origin).min()?;
        let max_origin = self.windows.iter().map(|window| window.max_origin).max()?;
        let is_suitable =
            |&origin: &LocalTime| (max_origin..max_origin + 4 * MARGIN).contains(&origin);
        (is_needed && max_origin - min_origin < MAX_SPREAD).then(|| {
            self.play_origin
                .filter(is_suitable)
                .unwrap_or(max_origin + MARGIN)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the arrival time and the play time, in milliseconds, of 20 s of blocks of 10 ms.
    fn assign_play_times(get_arrival_ms: impl Fn(i64) -> i64) -> Vec<(i64, Option<i64>)> {
        let mut backlog = SoundBacklog::default();
        let assign_time = |index: i64| {
            let arrival_ms = get_arrival_ms(10 * index);
            let time = backlog.assign_play_time(
                (480 * index as u32).wrapping_sub(100_000),
                LocalTime::from_micros(1000 * arrival_ms),
                Duration::from_millis(70),
            );
            (arrival_ms, time.map(|time| time.as_micros() / 1000))
        };
        (0..2000).map(assign_time).collect()
    }

    #[test]
    fn bursts_play_whole_until_the_connection_recovers() {
        for period_ms in [100, 250, 500] {
            let times = assign_play_times(|time_ms| match time_ms {
                ..10_000 => (time_ms / period_ms + 1) * period_ms,
                _ => time_ms,
            });
            for pair in times[200..1000].windows(2) {
                let (arrival_ms, play_ms) = (pair[0].0, pair[0].1.unwrap());
                assert!((arrival_ms..=arrival_ms + period_ms + 30).contains(&play_ms));
                assert_eq!(pair[1].1, Some(play_ms + 10));
            }
            assert!(times[1300..].iter().all(|(_, time)| time.is_none()));
        }
    }

    #[test]
    fn single_stall_adds_no_delay() {
        for (start_ms, duration_ms) in [(3000, 300), (3400, 300), (3100, 1200), (3000, 5000)] {
            let stall = start_ms..start_ms + duration_ms;
            let times = assign_play_times(|time_ms| match stall.contains(&time_ms) {
                true => stall.end,
                false => time_ms,
            });
            assert!(times.iter().all(|(_, time)| time.is_none()));
        }
    }
}
