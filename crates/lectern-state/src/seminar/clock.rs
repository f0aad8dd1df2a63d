//! The logical clock of a seminar, from which its writes take their versions.

use lectern_types::LocalTime;
use lectern_wire::state::Version;
use serde::{Deserialize, Serialize};

/// A Lamport clock that also advances by one in each millisecond of the station's monotonic clock.
///
/// A write therefore outranks every write that its station had heard of, and also those that it missed
/// in an outage. Only a reboot makes the clock lag, until it hears another station's reading.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SeminarClock {
    /// The reading less the local time in milliseconds.
    offset: i64,
}

impl SeminarClock {
    /// Returns a clock that reads `version` at `time`.
    pub(crate) fn new(time: LocalTime, version: Version) -> Self {
        Self {
            offset: version.0 as i64 - time.as_micros().div_euclid(1000),
        }
    }

    pub(crate) fn read_version(self, now: LocalTime) -> Version {
        Version((self.offset + now.as_micros().div_euclid(1000)).max(0) as u64)
    }

    /// Advances the clock so that it read at least `version` at `time`.
    pub(crate) fn observe_version(&mut self, time: LocalTime, version: Version) {
        self.offset = self.offset.max(Self::new(time, version).offset);
    }

    /// Returns a version above every one that was observed or drawn before.
    pub(crate) fn draw_version(&mut self, now: LocalTime) -> Version {
        self.offset += 1;
        self.read_version(now)
    }
}
