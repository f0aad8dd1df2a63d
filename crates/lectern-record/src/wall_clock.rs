//! Maps the station's monotonic clock to UTC.

use std::time::{Duration, SystemTime};

use lectern_types::LocalTime;

/// After this time without a frame, the mapping adopts the steps of the system clock.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);

/// One mapping for all turns of a seminar, which stay in sync if the system clock is set.
pub(crate) struct WallClock {
    /// One instant on both clocks.
    sample: (LocalTime, SystemTime),
    last_frame_time: Option<LocalTime>,
}

impl Default for WallClock {
    fn default() -> Self {
        Self {
            sample: (LocalTime::default(), SystemTime::UNIX_EPOCH),
            last_frame_time: None,
        }
    }
}

impl WallClock {
    /// Handles a frame, or the end of a seminar, at `output_time`, which was `age` ago.
    pub(crate) fn handle_activity(&mut self, output_time: LocalTime, age: Duration) {
        let previous_time = self.last_frame_time.replace(output_time);
        if previous_time.is_none_or(|time| output_time - time > SAMPLE_TIMEOUT) {
            self.sample = (output_time, SystemTime::now() - age);
        }
    }

    pub(crate) fn convert_to_system_time(&self, time: LocalTime) -> SystemTime {
        let (local_time, system_time) = self.sample;
        // `LocalTime` differences saturate at zero, so one of the two terms is zero.
        system_time + (time - local_time) - (local_time - time)
    }
}
