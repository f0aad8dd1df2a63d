//! The station's clock: the host's `CLOCK_BOOTTIME`, optionally with an emulated drift and offset.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lectern_types::LocalTime;
use nix::time::ClockId;

/// An instant on the host's `CLOCK_BOOTTIME`, or a duration, in microseconds.
pub type Micros = i64;

pub(crate) const MILLISECOND: Micros = 1000;
pub(crate) const SECOND: Micros = 1000 * MILLISECOND;

/// Converts between host time, which is `CLOCK_BOOTTIME`, and [`LocalTime`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start_host_time: Micros,
    rate: f64,
    offset_micros: i64,
}

impl Clock {
    /// Creates a clock that reads `offset_s` at `start_host_time` and runs `drift_ppm` fast.
    pub fn starting_at(start_host_time: Micros, drift_ppm: f64, offset_s: f64) -> Self {
        Self {
            start_host_time,
            rate: 1.0 + drift_ppm / 1e6,
            offset_micros: (offset_s * 1e6) as i64,
        }
    }

    /// Returns a clock of the same rate that reads `time` at `host_time`.
    pub fn with_reading(self, host_time: Micros, time: LocalTime) -> Self {
        Self {
            start_host_time: host_time,
            offset_micros: time.as_micros(),
            ..self
        }
    }

    /// Returns the current time.
    pub fn read_time(&self) -> LocalTime {
        self.to_local_time(read_host_clock())
    }

    /// Returns this clock's reading at `host_time`.
    pub fn to_local_time(self, host_time: Micros) -> LocalTime {
        let elapsed_micros = (host_time - self.start_host_time) as f64 * self.rate;
        LocalTime::from_micros(elapsed_micros.floor() as i64 + self.offset_micros)
    }

    /// Returns the host time at which this clock reaches `time`.
    pub fn to_host_time(self, time: LocalTime) -> Micros {
        let elapsed_micros = (time.as_micros() - self.offset_micros) as f64 / self.rate;
        self.start_host_time + elapsed_micros.ceil() as i64
    }
}

/// Returns host time, which all of the host's processes share. It also advances while the host is
/// suspended, so that the protocol and the other stations see a suspension as a pause.
pub(crate) fn read_host_clock() -> Micros {
    read_boot_clock()
}

/// Returns `CLOCK_BOOTTIME`.
pub(crate) fn read_boot_clock() -> Micros {
    let time = ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock");
    Duration::from(time).as_micros() as Micros
}

/// Returns the wall clock in microseconds since the Unix epoch. It may step at any time.
pub(crate) fn read_wall_clock() -> i64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros() as i64
}
