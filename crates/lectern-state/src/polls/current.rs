//! The answers to one poll, and the delivery of this station's answer to the presenter.
//!
//! The answers are a map from a station's name to its newest answer, so copies can be merged in
//! any order and an answer that arrives twice counts once. Every station keeps a copy. The
//! presenter's copy is the acknowledgement, and a station submits what that copy lacks.

use std::sync::Arc;

use lectern_types::{AnswerStatus, Poll, PollId, PollPhase};
use lectern_wire::state::{Answer, AnswerList, StoredPoll};

/// The newest poll, and what the presenter announces of it.
#[derive(Debug)]
pub(super) struct CurrentPoll {
    pub stored: StoredPoll,
    /// Whether the presenter announces the poll in its newest phase.
    pub is_announced: bool,
    /// Whether the presenter lacks the poll or its phase, and shows something else.
    pub is_orphan: bool,
    /// Whether the presenter's answers to the closed poll may differ from `listed_answers`.
    pub is_listing_stale: bool,
    /// The answers that the presenter announces, once they are known.
    pub listed_answers: Option<AnswerList>,
    /// The counted answers that `listed_answers` lacks.
    pub orphaned_answers: AnswerList,
    /// Whether the own answer is from before a restart, and so yields to any newer one.
    pub is_answer_restored: bool,
    /// Whether the poll may be older than this process.
    pub is_joined_late: bool,
    /// Whether this station opened the poll and has presented ever since.
    pub is_opened_here: bool,
    /// Whether the poll is known to be newer than this process, so that no earlier one has answered it.
    pub has_heard_opening: bool,
    /// The process of the counted answer that the own one is known to follow.
    superseded_process_id: Option<u32>,
}

pub(super) fn build_stored_poll(poll: Arc<Poll>, rank: u32) -> StoredPoll {
    StoredPoll {
        rank,
        is_removed: poll.phase == PollPhase::Removed,
        has_presented: false,
        answers: AnswerList::new(poll.id),
        own_answer: None,
        poll,
    }
}

/// Adds what `other` knows about the same poll to `stored`.
pub(super) fn merge_polls(stored: &mut StoredPoll, other: StoredPoll) {
    if stored.poll.phase < other.poll.phase && other.poll.phase != PollPhase::Removed
        || stored.poll.phase == PollPhase::Removed
        || Option::zip(stored.poll.result.as_ref(), other.poll.result.as_ref())
            .is_some_and(|(old, new)| old != new && old.station_count <= new.station_count)
    {
        stored.poll = other.poll;
    }
    stored.rank = stored.rank.max(other.rank);
    stored.is_removed |= other.is_removed;
    stored.has_presented |= other.has_presented;
    stored.answers.merge_answers(other.answers.answers());
    stored.own_answer = stored.own_answer.take().or(other.own_answer);
}

fn find_superseded_process(stored: &StoredPoll) -> Option<u32> {
    let own_answer = stored.own_answer.as_ref()?;
    Some(stored.answers.find_answer(own_answer.get_key())?.process_id)
}

impl CurrentPoll {
    pub fn new(stored: StoredPoll, is_joined_late: bool) -> Self {
        Self {
            is_orphan: false,
            is_listing_stale: false,
            has_heard_opening: false,
            superseded_process_id: find_superseded_process(&stored),
            is_announced: true,
            listed_answers: None,
            orphaned_answers: AnswerList::new(stored.poll.id),
            is_answer_restored: stored.own_answer.is_some(),
            is_joined_late,
            is_opened_here: false,
            stored,
        }
    }

    pub fn id(&self) -> PollId {
        self.stored.poll.id
    }

    /// Returns whether this poll was opened before the one with `id` and `rank`.
    pub fn is_older_than(&self, id: PollId, rank: u32) -> bool {
        (self.stored.rank, self.id()) < (rank, id)
    }

    pub fn is_open(&self) -> bool {
        !self.stored.is_removed && self.stored.poll.phase == PollPhase::Open
    }

    /// Returns the poll as a presenter announces it. A removed one has no text.
    pub fn get_announced_poll(&self) -> Arc<Poll> {
        if !self.stored.is_removed {
            return self.stored.poll.clone();
        }
        Arc::new(Poll {
            question: String::new(),
            options: Vec::new(),
            phase: PollPhase::Removed,
            result: None,
            ..*self.stored.poll
        })
    }

    pub fn merge_poll(&mut self, other: StoredPoll) {
        if !other.answers.answers().is_empty() {
            self.listed_answers = None;
        }
        self.is_answer_restored |= self.stored.own_answer.is_none() && other.own_answer.is_some();
        self.superseded_process_id =
            (self.superseded_process_id).or(find_superseded_process(&other));
        merge_polls(&mut self.stored, other);
        if self.stored.is_removed {
            self.orphaned_answers = AnswerList::new(self.id());
        }
    }

    pub fn set_listed_answers(&mut self, listed_answers: AnswerList) {
        if self.listed_answers.as_ref() != Some(&listed_answers) && !self.stored.is_removed {
            let was_counted = self.is_own_answer_counted();
            self.stored.answers.merge_answers(listed_answers.answers());
            self.resolve_name_conflict();
            // An answer that a namesake has displaced stays counted, even if the poll has closed.
            let own_answer = self.stored.own_answer.iter();
            (self.stored.answers)
                .merge_answers(own_answer.filter(|own| was_counted && own.is_name_shared));
            self.orphaned_answers = self.stored.answers.subtract_list(&listed_answers);
        }
        self.listed_answers = Some(listed_answers);
        self.resolve_name_conflict();
    }

    fn is_own_answer_counted(&self) -> bool {
        (self.stored.own_answer.as_ref())
            .is_some_and(|own| self.stored.answers.find_answer(own.get_key()) == Some(own))
    }

    pub fn compute_listed_checksum(&self) -> Option<u32> {
        Some(self.listed_answers.as_ref()?.compute_checksum())
    }

    /// Replaces the own answer with `new_answer`, whose revision is 0.
    pub fn enter_answer(&mut self, new_answer: Answer) {
        let is_restored = std::mem::take(&mut self.is_answer_restored);
        let mut answer = match self.stored.own_answer.take() {
            Some(old) if is_restored && !old.is_name_shared => Answer {
                revision: old.revision,
                replaced_process_id: Some(old.process_id),
                ..new_answer
            },
            Some(old) if old.counts == new_answer.counts => {
                self.stored.own_answer = Some(old);
                return;
            }
            // A station with a shared name keeps its key through a restart, or it would count twice.
            Some(old) => Answer {
                counts: new_answer.counts,
                ..old
            },
            None => new_answer,
        };
        answer.revision = answer.revision.saturating_add(1);
        self.stored.own_answer = Some(answer);
        self.resolve_name_conflict();
    }

    /// Handles another process's answer under this station's name. It is from before a restart,
    /// unless it replaces this process's answer on purpose or the poll is newer than this process.
    pub fn resolve_name_conflict(&mut self) {
        let stored = &mut self.stored;
        let Some(own) = &mut stored.own_answer else {
            return;
        };
        let Some(other) = stored.answers.find_answer(own.get_key()) else {
            return;
        };
        let is_other_process = other.process_id != own.process_id;
        if self.is_answer_restored {
            // Revisions order only answers of which one knew the other.
            let is_unknown = is_other_process
                && ![own.replaced_process_id, self.superseded_process_id]
                    .contains(&Some(other.process_id));
            if other.is_newer_than(own) || is_unknown {
                (stored.own_answer, self.is_joined_late) = (None, true);
            }
        } else if is_other_process && (other.is_newer_than(own) || self.has_heard_opening) {
            own.is_name_shared =
                self.has_heard_opening || other.replaced_process_id == Some(own.process_id);
            own.replaced_process_id = Some(other.process_id).filter(|_| !own.is_name_shared);
            own.revision = own.revision.max(other.revision.saturating_add(1));
        }
    }

    /// Returns the delivery state of `answer`, which is the own one or a counted one.
    pub fn get_status(&self, answer: &Answer) -> AnswerStatus {
        let is_listed = |list: &AnswerList| list.find_answer(answer.get_key()) == Some(answer);
        let listed_answers = self.listed_answers.as_ref();
        let listed_answers = listed_answers.unwrap_or(&self.stored.answers);
        let can_arrive = self.is_open() && listed_answers.accepts_answer(answer);
        if is_listed(listed_answers) {
            AnswerStatus::Counted
        } else if can_arrive || is_listed(&self.orphaned_answers) || self.is_listing_stale {
            AnswerStatus::Sending
        } else {
            AnswerStatus::Missed
        }
    }

    /// Returns the own answer if the presenter lacks it and would count it.
    pub fn get_pending_answer(&self) -> Option<&Answer> {
        let own_answer = self.stored.own_answer.as_ref();
        // An answer from a disk waits for the list, which may hold a newer one.
        let is_known = self.listed_answers.is_some() || !self.is_answer_restored;
        own_answer.filter(|answer| {
            is_known && !self.is_listing_stale && self.get_status(answer) == AnswerStatus::Sending
        })
    }

    /// Lists the orphaned answers from the own key on, so that many stations together restore many.
    pub fn iter_orphans(&self, station_name: &str) -> impl Iterator<Item = &Answer> + use<'_> {
        let orphans = &self.orphaned_answers;
        let own_key = self.stored.own_answer.as_ref().map(Answer::get_key);
        let (Ok(start) | Err(start)) = orphans.find_index(own_key.unwrap_or((station_name, None)));
        let (head, tail) = orphans.answers().split_at(start);
        tail.iter().chain(head)
    }
}
