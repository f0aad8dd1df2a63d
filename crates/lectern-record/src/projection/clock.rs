//! The speaker's clock, on which all of a turn's files are timed.

use std::time::{Duration, SystemTime};

use lectern_types::LocalTime;
use lectern_wire::WireTime;
use lectern_wire::lesson::record::Status;

/// A later date is taken for this one, which `DateUTC` can still represent. It is in the year 2200.
const MAX_UNIX_TIME_MS: u64 = 7_258_118_400_000;

/// A studio may stay on air for weeks. A file says that it lacks at most this much of its turn's start.
const MAX_MISSED_START: Duration = Duration::from_secs(6 * 3600);

/// Extends the wrapping capture times of one turn, and maps them to UTC.
#[derive(Clone, Copy)]
pub(crate) struct SpeakerClock {
    /// The newest extended time.
    ticks: i64,
    /// One instant on the speaker's two clocks.
    sample: (LocalTime, SystemTime),
    /// The time of the turn's first event.
    pub turn_start_time: LocalTime,
}

impl SpeakerClock {
    /// The turn's first held `status` fixes the mapping, so no step of the speaker's wall clock shifts a file.
    pub(crate) fn new(capture_time: WireTime, status: &Status) -> Self {
        let ticks = capture_time.0.into();
        let time = convert_to_time(ticks);
        let system_time = status
            .unix_time_ms
            .map_or_else(SystemTime::now, |unix_time_ms| {
                SystemTime::UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(MAX_UNIX_TIME_MS))
            });
        Self {
            ticks,
            sample: (time, system_time),
            turn_start_time: time
                - MAX_MISSED_START.min(Duration::from_millis(status.turn_age_ms.into())),
        }
    }

    /// Returns the extension of `time` that is nearest to the newest one.
    pub(crate) fn extend_time(&mut self, time: WireTime) -> LocalTime {
        let ticks = self.ticks + i64::from(time.0.wrapping_sub(self.ticks as u32) as i32);
        self.ticks = self.ticks.max(ticks);
        convert_to_time(ticks)
    }

    pub(crate) fn convert_to_system_time(&self, time: LocalTime) -> SystemTime {
        let (local_time, system_time) = self.sample;
        // `LocalTime` differences saturate at zero, so one of the two terms is zero.
        system_time + (time - local_time) - (local_time - time)
    }
}

/// Rounds up, so that `WireTime::from` returns the same ticks.
fn convert_to_time(ticks: i64) -> LocalTime {
    LocalTime::from_micros((ticks * 100 + 8).div_euclid(9))
}
