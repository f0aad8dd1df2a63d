//! Decides when the state is written, and withholds each confirmation until its state is stored.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, OwnAnswer, PollId, PollRecord, QuestionId, SeminarId};
use lectern_wire::state::{Directives, Queue, SeminarState};

use crate::stored::StoredState;

/// The interval of writes while a seminar is on air, from which a restarted station knows when it last heard it.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// The shortest interval of writes for changes that nothing waits for.
const LAZY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// What this station announces as the presenter, other than the pointer and the focus areas.
#[derive(Clone, Debug)]
pub(crate) struct Presentation {
    pub seminar_id: SeminarId,
    pub state: SeminarState,
    pub queue: Queue,
    pub directives: Directives,
}

/// Everything by which a station tells a user or another station that an entry is safe.
#[derive(Clone, Debug, Default)]
pub(crate) struct Confirmations {
    /// `Some` while this station presents.
    pub presentation: Option<Presentation>,
    pub own_question_ids: Vec<QuestionId>,
    pub own_answer: Option<(PollId, OwnAnswer)>,
    pub poll_records: Vec<Arc<PollRecord>>,
}

/// At most one write is in progress, and the changes during it are combined into the next.
#[derive(Debug, Default)]
pub(crate) struct Storage {
    /// The newest state. `None` until the station has anything of its own to keep.
    snapshot: Option<StoredState>,
    /// The confirmations of `snapshot`, until its write starts.
    unwritten: Option<Confirmations>,
    /// The confirmations of the write in progress.
    in_progress: Option<Confirmations>,
    /// The confirmations that may be shown and announced.
    pub confirmed: Confirmations,
    is_urgent: bool,
    last_write_time: Option<LocalTime>,
    write_count: u64,
}

impl Storage {
    pub(crate) fn is_in_use(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Records the newest state, and the `confirmations` that hold once it is stored.
    pub(crate) fn set_state(
        &mut self,
        snapshot: Option<StoredState>,
        confirmations: Confirmations,
    ) {
        let is_presenter = confirmations.presentation.is_some();
        // A new presenter announces at once what its predecessor has confirmed.
        if is_presenter != self.confirmed.presentation.is_some() {
            for older in self.in_progress.iter_mut().chain([&mut self.confirmed]) {
                older.presentation = confirmations.presentation.clone();
            }
        }
        let pair = Option::zip(snapshot.as_ref(), self.snapshot.as_ref());
        let is_unchanged = pair.map_or(snapshot.is_none(), |(new, old)| new.has_same_content(old));
        let newest = self.in_progress.as_mut().unwrap_or(&mut self.confirmed);
        if is_unchanged && self.unwritten.is_none() {
            *newest = confirmations;
            return;
        }
        self.is_urgent |= is_presenter
            || confirmations.own_answer != newest.own_answer
            || pair.is_none_or(|(new, old)| !new.has_same_urgent_content(old));
        (self.snapshot, self.unwritten) = (snapshot, Some(confirmations));
    }

    /// Has the state written even if it is unchanged.
    pub(crate) fn request_write(&mut self) {
        self.is_urgent = self.is_in_use();
    }

    /// Returns when [`Self::start_write`] next starts a write that is not urgent.
    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        let interval = match self.unwritten {
            _ if self.in_progress.is_some() => return None,
            Some(_) => LAZY_WRITE_INTERVAL,
            None => (self.snapshot.as_ref()?.on_air_id).and(Some(REFRESH_INTERVAL))?,
        };
        Some(self.last_write_time? + interval)
    }

    /// Returns whether a write of the newest state is due. It is then in progress.
    pub(crate) fn start_write(&mut self, now: LocalTime) -> bool {
        let is_due = self.is_urgent || self.poll_timeout().is_some_and(|time| time <= now);
        if !is_due || self.in_progress.is_some() {
            return false;
        }
        self.in_progress = (self.unwritten.take()).or_else(|| Some(self.confirmed.clone()));
        (self.is_urgent, self.last_write_time) = (false, Some(now));
        self.write_count += 1;
        true
    }

    pub(crate) fn finish_write(&mut self) {
        if let Some(confirmations) = self.in_progress.take() {
            self.confirmed = confirmations;
        }
    }

    pub(crate) fn get_progress(&self) -> WriteProgress {
        WriteProgress {
            finished_count: self.write_count - u64::from(self.in_progress.is_some()),
            required_count: self.write_count + u64::from(self.is_urgent),
        }
    }
}

/// Counts the writes of the stored state since the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteProgress {
    /// The writes that have ended.
    pub finished_count: u64,
    /// The writes after which the effect of every command so far is stored and shown.
    pub required_count: u64,
}
