//! Decides when the state is written, and withholds each confirmation until its state is stored.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, OwnAnswer, PollId, PollRecord, QuestionId, SeminarId};
use lectern_wire::state::StoredState;

use crate::expiry::ExpiryTimers;
use crate::seminar::Presentation;

/// The interval of writes while there is a presenter, from which a restarted station knows when it last heard one.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// The shortest interval of writes for changes that nothing waits for.
const LAZY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// Everything by which a station tells a user or another station that an entry is safe.
#[derive(Clone, Debug, Default)]
pub(crate) struct Confirmations {
    /// `Some` while this station presents.
    pub presentation: Option<Presentation>,
    pub own_question_ids: Vec<QuestionId>,
    pub own_answer: Option<(PollId, OwnAnswer)>,
    pub poll_records: Vec<Arc<PollRecord>>,
}

/// The state to store. Its vacancy follows from the timers at the time of a write.
pub(crate) type Snapshot = (StoredState, ExpiryTimers);

/// At most one write is in progress, and the changes during it are combined into the next.
#[derive(Debug, Default)]
pub(crate) struct Storage {
    /// `None` until the station has anything of its own to keep.
    snapshot: Option<Snapshot>,
    /// The confirmations of `snapshot`, until its write starts.
    unwritten: Option<Confirmations>,
    /// The confirmations of the write in progress.
    in_progress: Option<Confirmations>,
    /// The confirmations that may be shown and announced.
    pub confirmed: Confirmations,
    /// A time before the opening of the snapshot's poll.
    pub poll_opening_time: Option<LocalTime>,
    /// The last seminar that a user ended, and a time until which it is known to have run.
    pub end_time: Option<(SeminarId, LocalTime)>,
    /// The latest time at which each waiting question can have been asked.
    pub ask_times: Vec<(QuestionId, LocalTime)>,
    /// The nonce of the last presenter's grant, if the snapshot's queue is that presenter's.
    pub queue_author_nonce: Option<u64>,
    is_urgent: bool,
    needs_refresh: bool,
    last_write_time: Option<LocalTime>,
    write_count: u64,
}

impl Storage {
    pub(crate) fn is_in_use(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Records the newest state, and the `confirmations` that hold once it is stored.
    pub(crate) fn set_state(&mut self, snapshot: Option<Snapshot>, confirmations: Confirmations) {
        let is_presenter = confirmations.presentation.is_some();
        // A new presenter announces at once what its predecessor has confirmed.
        if is_presenter != self.confirmed.presentation.is_some() {
            for older in self.in_progress.iter_mut().chain([&mut self.confirmed]) {
                older.presentation = confirmations.presentation.clone();
            }
        }
        let newest = self.in_progress.as_mut().unwrap_or(&mut self.confirmed);
        if snapshot == self.snapshot && self.unwritten.is_none() {
            *newest = confirmations;
            return;
        }
        self.is_urgent |= is_presenter
            || confirmations.own_answer != newest.own_answer
            || Option::zip(snapshot.as_ref(), self.snapshot.as_ref())
                .is_none_or(|(new, old)| has_urgent_change(old, new));
        (self.snapshot, self.unwritten) = (snapshot, Some(confirmations));
    }

    /// Has the state written even if it is unchanged.
    pub(crate) fn request_write(&mut self) {
        self.is_urgent = self.is_in_use();
    }

    pub(crate) fn set_presenter_heard(&mut self, is_heard: bool) {
        self.needs_refresh = is_heard;
    }

    /// Returns when [`Self::poll_write`] next returns a write that is not urgent.
    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        let interval = match self.unwritten {
            _ if self.in_progress.is_some() => return None,
            Some(_) => LAZY_WRITE_INTERVAL,
            None => self.needs_refresh.then_some(REFRESH_INTERVAL)?,
        };
        Some(self.last_write_time? + interval)
    }

    /// `speaker_time` is when this station last heard a speaker.
    pub(crate) fn poll_write(
        &mut self,
        now: LocalTime,
        speaker_time: LocalTime,
    ) -> Option<Vec<u8>> {
        let is_due = self.is_urgent || self.poll_timeout().is_some_and(|time| time <= now);
        if !is_due || self.in_progress.is_some() {
            return None;
        }
        let (mut state, timers) = self.snapshot.clone()?;
        state.vacancy = timers.get_vacancy(now);
        state.poll_age = self.poll_opening_time.map(|time| now - time);
        state.end_age = self.end_time.map(|(id, time)| (id, now - time));
        state.speaker_age = Some(now - speaker_time);
        state.question_ages =
            Vec::from_iter(self.ask_times.iter().map(|&(id, time)| (id, now - time)));
        state.queue_author_nonce = self.queue_author_nonce;
        self.in_progress = (self.unwritten.take()).or_else(|| Some(self.confirmed.clone()));
        (self.is_urgent, self.last_write_time) = (false, Some(now));
        self.write_count += 1;
        Some(state.to_bytes())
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

/// Returns whether anything changed other than the copies of what the presenter stores.
fn has_urgent_change((old, old_timers): &Snapshot, (new, new_timers): &Snapshot) -> bool {
    old.questions.own_questions != new.questions.own_questions
        || old.items != new.items
        || old.is_ended != new.is_ended
        || old_timers != new_timers
}
