//! Decides when the end of a seminar ends its files.

use std::time::Duration;

use lectern_types::{LocalTime, StateView};

/// An end that the station has reported.
#[derive(Clone, Copy)]
pub(crate) struct SeminarEnd {
    /// The output time at which the files end.
    pub time: LocalTime,
    /// Whether the presenter ended the seminar, and not a timeout.
    pub is_commanded: bool,
}

#[derive(Default)]
pub(crate) struct SeminarEndDetector {
    end_count: u32,
    pending_end: Option<SeminarEnd>,
}

impl SeminarEndDetector {
    /// Handles the `state` at `now`. The presenter's last words are output `playout_delay` later.
    pub(crate) fn handle_state(
        &mut self,
        now: LocalTime,
        state: &StateView,
        playout_delay: Duration,
    ) {
        if std::mem::replace(&mut self.end_count, state.seminar.end_count) != self.end_count {
            let is_commanded = state.seminar.is_over && state.chair.is_ended;
            let time = if is_commanded {
                now + playout_delay
            } else {
                now
            };
            self.pending_end = Some(SeminarEnd { time, is_commanded });
        }
    }

    pub(crate) fn is_end_pending(&self) -> bool {
        self.pending_end.is_some()
    }

    pub(crate) fn take_due_end(&mut self, now: LocalTime) -> Option<SeminarEnd> {
        self.pending_end.take_if(|end| end.time <= now)
    }
}
