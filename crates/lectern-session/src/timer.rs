//! Comparisons with the current time that also yield the next timeout.

use std::cell::Cell;
use std::time::Duration;

use lectern_types::LocalTime;

/// One instant, and the earliest later deadline with which it has been compared.
///
/// No comparison changes its result before that deadline, so the state needs no polling.
pub struct Timer {
    pub time: LocalTime,
    next_deadline: Cell<Option<LocalTime>>,
}

impl Timer {
    pub fn new(time: LocalTime) -> Self {
        Self {
            time,
            next_deadline: Cell::new(None),
        }
    }

    /// Returns whether there is a `deadline` and it lies in the future.
    pub fn is_before(&self, deadline: impl Into<Option<LocalTime>>) -> bool {
        let Some(deadline) = deadline.into().filter(|&deadline| self.time < deadline) else {
            return false;
        };
        self.add_deadline(deadline);
        true
    }

    /// Returns whether the event has occurred, less than `duration` ago.
    pub fn is_within(&self, duration: Duration, event_time: impl Into<Option<LocalTime>>) -> bool {
        self.is_before(event_time.into().map(|time| time + duration))
    }

    pub fn add_deadline(&self, deadline: LocalTime) {
        let earliest = self.next_deadline.get().unwrap_or(deadline).min(deadline);
        self.next_deadline.set(Some(earliest));
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.next_deadline.get()
    }
}
