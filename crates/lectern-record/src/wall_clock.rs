//! Maps the station's monotonic clock to UTC.

use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_types::LocalTime;

use crate::reader::{find_distant_turn_end, find_overlap_end};

/// The time from the newest recording to the present, if the system clock is behind that recording.
const MIN_BREAK: Duration = Duration::from_secs(5);
/// After this time without a frame, the mapping adopts the steps of the system clock.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);

/// One mapping for all turns of a seminar, which stay in sync if the system clock is set.
#[derive(Clone)]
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
    ///
    /// A clock that is behind, as after a reboot, lays nothing over the recordings in `directory`.
    /// One that is days behind does not separate a frame of `turn_id` from the earlier files of its turn.
    pub(crate) fn handle_activity(
        &mut self,
        output_time: LocalTime,
        age: Duration,
        turn_id: Option<u64>,
        directory: &Path,
    ) {
        if self.needs_sample(output_time) {
            let time = SystemTime::now() - age;
            let turn_end = turn_id.and_then(|id| find_distant_turn_end(directory, id, time));
            let time = turn_end.map_or(time, |end| end + MIN_BREAK);
            let overlap_end = find_overlap_end(directory, time);
            self.sample = (output_time, overlap_end.map_or(time, |end| end + MIN_BREAK));
        }
        self.last_frame_time = Some(output_time);
    }

    /// Returns whether activity at `output_time` reads the system clock and the disk.
    pub(crate) fn needs_sample(&self, output_time: LocalTime) -> bool {
        (self.last_frame_time).is_none_or(|time| output_time - time > SAMPLE_TIMEOUT)
    }

    pub(crate) fn convert_to_system_time(&self, time: LocalTime) -> SystemTime {
        let (local_time, system_time) = self.sample;
        // `LocalTime` differences saturate at zero, so one of the two terms is zero.
        system_time + (time - local_time) - (local_time - time)
    }
}
