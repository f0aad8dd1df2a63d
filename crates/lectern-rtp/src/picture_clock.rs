//! Replaces the timestamps of an encoder whose clock stands still or has the wrong rate.
//!
//! A raw H.264 stream has no timing, so its sender repeats one timestamp or assumes a frame rate.

use std::time::Duration;

use lectern_types::{LocalTime, MediaKind};

use crate::{convert_to_ticks, measure_interval};

/// The period over which the timestamps are compared with the arrival times.
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// Timestamps that differ from the arrival times by more than one part in this many have a wrong rate.
const RATE_TOLERANCE_DIVISOR: u32 = 7;
/// A stall, its backlog or reordered pictures distort fewer consecutive windows in one direction.
const MIN_WRONG_WINDOW_COUNT: i32 = 3;
/// Pictures that arrive together still get distinct times in a recording.
const MIN_INTERVAL: Duration = Duration::from_millis(1);

/// A frame's own timestamp and its arrival time.
type Sample = (u32, LocalTime);

#[derive(Default)]
pub(crate) struct PictureClock {
    previous_frame: Option<Sample>,
    window_start: Option<Sample>,
    /// The consecutive windows with fast timestamps, or minus those with slow ones.
    wrong_window_count: i32,
    /// What is added to the encoder's timestamps.
    offset_ticks: u32,
}

impl PictureClock {
    /// Returns `timestamp`, or one that has advanced by the time since the previous arrival.
    pub fn convert_timestamp(&mut self, timestamp: u32, arrival_time: LocalTime) -> u32 {
        self.measure_rate(timestamp, arrival_time);
        if let Some((previous_timestamp, previous_time)) =
            self.previous_frame.replace((timestamp, arrival_time))
            && (timestamp == previous_timestamp
                || self.wrong_window_count.abs() >= MIN_WRONG_WINDOW_COUNT)
        {
            let interval = (arrival_time - previous_time).max(MIN_INTERVAL);
            let ticks = convert_to_ticks(MediaKind::Video, interval.as_micros() as i64);
            let error_ticks = previous_timestamp
                .wrapping_add(ticks)
                .wrapping_sub(timestamp);
            self.offset_ticks = self.offset_ticks.wrapping_add(error_ticks);
        }
        timestamp.wrapping_add(self.offset_ticks)
    }

    fn measure_rate(&mut self, timestamp: u32, arrival_time: LocalTime) {
        let (start_timestamp, start_time) =
            *self.window_start.get_or_insert((timestamp, arrival_time));
        let elapsed = arrival_time - start_time;
        if elapsed < RATE_WINDOW {
            return;
        }
        let interval = measure_interval(MediaKind::Video, start_timestamp, timestamp);
        self.wrong_window_count = match interval > elapsed {
            _ if interval.abs_diff(elapsed) <= elapsed / RATE_TOLERANCE_DIVISOR => 0,
            true => self.wrong_window_count.max(0) + 1,
            false => self.wrong_window_count.min(0) - 1,
        };
        self.window_start = Some((timestamp, arrival_time));
    }
}
