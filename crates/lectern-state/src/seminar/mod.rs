//! One station's copy of a seminar: the replicated state, and what only this station knows about it.

mod clock;
pub(crate) mod entries;
mod known;
mod merge;

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{LocalTime, QuestionId, SeminarId};
use lectern_wire::state::{
    MAX_REMOVAL_COUNT, QueueEntry, Register, SeminarPoint, SeminarState, Version,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::clock::SeminarClock;
pub(crate) use self::known::KnownSeminars;
pub(crate) use self::merge::join_polls;
pub use self::merge::merge_state;

/// The time without a presenter after which a station starts a seminar by default. It outlasts a reboot.
pub(crate) const PRESENTER_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The same for the time without a speaker, after a user has given up the presenter role.
const SPEAKER_TIMEOUT: Duration = Duration::from_secs(45);
/// The newest polls of a seminar whose answers are kept, in case one of them becomes current again.
const MAX_ANSWERED_POLL_COUNT: usize = 4;

/// When a station last heard a seminar running. It only picks that station's default choice.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Activity {
    pub presenter_time: LocalTime,
    /// The reading of the seminar's clock at `presenter_time`.
    pub presenter_version: Version,
    pub speaker_time: LocalTime,
    /// Whether the last presenter's user gave up the role.
    pub is_role_released: bool,
    /// Whether this process has heard the seminar, and does not know it only from a disk.
    pub is_heard: bool,
}

impl Activity {
    /// Returns the reading of the seminar's clock when its presenter, or after a release any speaker, was last heard.
    pub(crate) fn get_last_version(&self) -> Version {
        let elapsed_ms = (self.speaker_time - self.presenter_time).as_millis() as u64;
        Version(self.presenter_version.0 + u64::from(self.is_role_released) * elapsed_ms)
    }

    pub(crate) fn is_timed_out(&self, now: LocalTime) -> bool {
        now - self.presenter_time >= PRESENTER_TIMEOUT
            || self.is_role_released && now - self.speaker_time >= SPEAKER_TIMEOUT
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Seminar {
    pub id: SeminarId,
    pub state: SeminarState,
    pub clock: SeminarClock,
    pub activity: Activity,
    /// The removals that the last presenter announced, oldest first. A successor goes on announcing them.
    pub removed_ids: Arc<[QuestionId]>,
    /// Whether this station keeps a slot free whenever it presents the seminar.
    pub slot_reservation: Register<bool>,
}

impl Seminar {
    /// Returns a seminar without state that is heard at `now`.
    pub(crate) fn new(id: SeminarId, now: LocalTime) -> Self {
        Self {
            id,
            state: SeminarState::default(),
            clock: SeminarClock::new(now, Version::default()),
            activity: Activity {
                presenter_time: now,
                presenter_version: Version::default(),
                speaker_time: now,
                is_role_released: false,
                is_heard: true,
            },
            removed_ids: Arc::default(),
            slot_reservation: Register::default(),
        }
    }

    pub(crate) fn is_ended(&self) -> bool {
        self.state.lifecycle.end.is_some()
    }

    pub(crate) fn is_draft(&self) -> bool {
        !self.state.lifecycle.is_confirmed
    }

    /// Returns the seminar and the reading of its clock at `now`.
    pub(crate) fn get_point(&self, now: LocalTime) -> SeminarPoint {
        SeminarPoint {
            id: self.id,
            version: self.clock.read_version(now),
        }
    }

    /// Merges `part`, and advances the clock past its writes.
    pub(crate) fn merge_part(&mut self, now: LocalTime, part: &SeminarState) {
        let poll_count = self.state.polls.len();
        merge_state(&mut self.state, part);
        (self.clock).observe_version(now, entries::find_max_version(part));
        if self.state.polls.len() > poll_count {
            self.discard_answers(MAX_ANSWERED_POLL_COUNT);
        }
    }

    /// Returns `value` as a write that outranks every known one.
    pub(crate) fn build_write<T>(&mut self, now: LocalTime, value: T) -> Register<T> {
        let version = self.clock.draw_version(now);
        Register { version, value }
    }

    /// Records that a presenter's summary was sent or arrived at `time`.
    pub(crate) fn record_presenter(&mut self, time: LocalTime) {
        if !self.is_ended() {
            self.activity = Activity {
                presenter_time: time,
                presenter_version: self.clock.read_version(time),
                speaker_time: time,
                is_role_released: false,
                is_heard: true,
            };
        }
    }

    /// Makes the removal of each of the questions `ids`, if it has one, one of the announced removals.
    pub(crate) fn announce_removals(&mut self, ids: impl Iterator<Item = QuestionId>) {
        let entries = ids.filter_map(|id| self.state.questions.get(&id.get_key()));
        let new_ids = Vec::from_iter(entries.filter_map(|entry| match entry {
            QueueEntry::Removed(id) if !self.removed_ids.contains(id) => Some(*id),
            _ => None,
        }));
        if !new_ids.is_empty() {
            let ids = [&*self.removed_ids, &new_ids].concat();
            self.removed_ids = ids[ids.len().saturating_sub(MAX_REMOVAL_COUNT)..].into();
        }
    }

    /// Forgets the answers to all but the newest `kept_count` polls. Their presenters keep records of them.
    fn discard_answers(&mut self, kept_count: usize) {
        let polls = self.state.polls.iter();
        let mut polls = Vec::from_iter(polls.map(|(&id, poll)| (poll.version, id)));
        polls.sort();
        for (_, id) in polls.into_iter().rev().skip(kept_count) {
            if !self.state.polls[&id].answers.is_empty() {
                let poll = Arc::make_mut(&mut self.state.polls).entry(id);
                poll.and_modify(|poll| poll.answers = Arc::default());
            }
        }
    }
}
