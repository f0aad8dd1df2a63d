//! Maps the station's monotonic clock to UTC.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use lectern_types::{LocalTime, SeminarId};

use crate::reader::{
    find_clock_id, find_distant_seminar_end, find_distant_turn_end, find_overlap_end,
    list_unassigned_files,
};
use crate::redating::postdate_file;

/// The time from the newest recording to the present, if the system clock is behind that recording.
const MIN_BREAK: Duration = Duration::from_secs(5);
/// After this time without a frame, the mapping adopts the steps of the system clock.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);

/// One mapping for all turns of a seminar, which stay in sync if the system clock is set.
#[derive(Clone)]
pub(crate) struct WallClock {
    /// Random, unless the process continues a turn. A new one would look like a second campus's.
    pub id: u32,
    /// One instant on both clocks.
    sample: (LocalTime, SystemTime),
    last_frame_time: Option<LocalTime>,
    /// The seminar whose earlier files `sample` has been compared with.
    checked_seminar_id: Option<SeminarId>,
}

impl Default for WallClock {
    fn default() -> Self {
        Self {
            sample: (LocalTime::default(), SystemTime::UNIX_EPOCH),
            last_frame_time: None,
            checked_seminar_id: None,
            id: RandomState::new().hash_one(()) as u32,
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
        if self.last_frame_time.is_none() {
            let earlier_id = turn_id.and_then(|id| find_clock_id(directory, id));
            self.id = earlier_id.unwrap_or(self.id);
        }
        if self.needs_sample(output_time) {
            let time = SystemTime::now() - age;
            let turn_end = turn_id.and_then(|id| find_distant_turn_end(directory, id, time));
            let time = turn_end.map_or(time, |end| end + MIN_BREAK);
            self.set_sample(output_time, time, directory);
            self.checked_seminar_id = None;
        }
        self.last_frame_time = Some(output_time);
    }

    fn set_sample(&mut self, local_time: LocalTime, time: SystemTime, directory: &Path) {
        let overlap_end = find_overlap_end(directory, time);
        self.sample = (local_time, overlap_end.map_or(time, |end| end + MIN_BREAK));
    }

    /// Returns whether [`Self::continue_seminar`] is due for the running seminar `id`.
    pub(crate) fn needs_seminar_check(&self, now: LocalTime, id: SeminarId) -> bool {
        !self.needs_sample(now) && self.checked_seminar_id != Some(id)
    }

    /// If the clock is days behind a file of the seminar `id`, moves the mapping to after that file and returns `true`.
    pub(crate) fn continue_seminar(
        &mut self,
        now: LocalTime,
        id: SeminarId,
        directory: &Path,
    ) -> bool {
        self.checked_seminar_id = Some(id);
        let end_time = find_distant_seminar_end(directory, id, self.convert_to_system_time(now));
        if let Some(end_time) = end_time {
            self.set_sample(self.sample.0, end_time + MIN_BREAK, directory);
        }
        end_time.is_some()
    }

    /// Moves to this mapping the closed files that `previous` dated up to `now` without a seminar's ID.
    pub(crate) fn redate_files(
        &self,
        previous: &Self,
        now: LocalTime,
        directory: &Path,
    ) -> io::Result<()> {
        let previous_time = previous.sample.1;
        let offset = self
            .sample
            .1
            .duration_since(previous_time)
            .unwrap_or_default();
        // A file can start before the sample, but that of an earlier sample starts before this range.
        let times = previous_time - SAMPLE_TIMEOUT..=previous.convert_to_system_time(now);
        let paths = list_unassigned_files(directory, self.id, times);
        paths
            .iter()
            .try_for_each(|path| postdate_file(path, offset))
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
