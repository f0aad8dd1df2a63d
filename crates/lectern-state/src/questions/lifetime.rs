//! What the end of a seminar and a restart do to the questions.
//!
//! A timer can be wrong about the end, because an outage or a restart may hide the next presenter.
//! So it only sets the questions aside, and never dismisses one.

use std::sync::Arc;

use lectern_types::{OwnQuestion, Question, QuestionId, QuestionStatus};
use lectern_wire::state::{MAX_DISMISSED_COUNT, StoredQuestions};

use super::{Questions, append_ids, is_listed, is_open, list_ids};

impl Questions {
    /// Dismisses every question of the seminar, whether or not it reached the queue.
    pub(crate) fn dismiss_all_questions(&mut self) {
        for own in &mut self.stored.own_questions {
            own.status = QuestionStatus::Dismissed;
        }
        self.remove_questions(&list_ids(&self.list_open_questions()));
    }

    pub(crate) fn add_waiting_id(&mut self, id: QuestionId) {
        let own_questions = &self.stored.own_questions;
        (self.waiting_ids).retain(|&id| own_questions.iter().any(|own| own.question.id == id));
        self.waiting_ids.push(id);
    }

    /// Removes and returns the own questions that wait for a presenter.
    pub(crate) fn take_waiting_questions(&mut self) -> Vec<OwnQuestion> {
        let is_waiting = |own: &mut OwnQuestion| {
            own.status == QuestionStatus::Sending && self.waiting_ids.contains(&own.question.id)
        };
        self.stored
            .own_questions
            .extract_if(.., is_waiting)
            .collect()
    }

    /// Closes the own question `id` if it waits for a presenter, because its seminar has ended.
    pub(crate) fn close_waiting_question(&mut self, id: QuestionId) {
        let Some(index) = self.waiting_ids.iter().position(|&other| other == id) else {
            return;
        };
        self.waiting_ids.remove(index);
        for own in &mut self.stored.own_questions {
            if own.question.id == id && own.status == QuestionStatus::Sending {
                own.status = QuestionStatus::Dismissed;
            }
        }
    }

    /// Sets the questions of the seminar aside. An own one that waits for a presenter stays.
    pub(crate) fn expire_questions(&mut self) {
        let mut questions = self.list_open_questions();
        let (ids, stored) = (list_ids(&questions), &mut self.stored);
        stored.expired_own_ids.clear();
        for own in stored.own_questions.iter_mut().filter(|own| is_open(own)) {
            if !ids.contains(&own.question.id) {
                if self.waiting_ids.contains(&own.question.id) {
                    continue;
                }
                questions.push(own.question.clone());
            }
            own.status = QuestionStatus::Dismissed;
            stored.expired_own_ids.push(own.question.id);
        }
        stored.expired_questions = questions.into();
        stored.queue.questions = Arc::default();
        stored.orphaned_questions = Arc::default();
        self.is_queue_live = false;
        self.derive_statuses();
    }

    /// Stops showing the own questions that are closed, and announcing the dismissals.
    pub(crate) fn forget_closed_questions(&mut self) {
        self.stored.queue.dismissed_ids = Arc::default();
        self.stored.own_questions.retain(is_open);
    }

    /// Returns whether the queue lists an expired question, so that its seminar has continued.
    pub(crate) fn lists_expired_question(&self) -> bool {
        let mut questions = self.stored.expired_questions.iter();
        questions.any(|question| {
            is_listed(self.queue(), question.id)
                && !self.stored.seen_dismissed_ids.contains(&question.id)
        })
    }

    pub(crate) fn discard_expired_questions(&mut self) {
        self.stored.expired_questions = Arc::default();
        self.stored.expired_own_ids.clear();
    }

    pub(crate) fn reopen_expired_questions(&mut self) {
        let questions = std::mem::take(&mut self.stored.expired_questions);
        let mut own_ids = std::mem::take(&mut self.stored.expired_own_ids);
        own_ids.retain(|id| !self.stored.withdrawn_ids.contains(id));
        (self.stored.own_questions).retain(|own| !own_ids.contains(&own.question.id));
        for question in (questions.iter()).filter(|question| own_ids.contains(&question.id)) {
            self.add_own_question(question.clone());
        }
        self.add_orphans(&questions);
        self.derive_statuses();
    }

    /// Makes the own queue the presenter's.
    pub(crate) fn start_presenting(&mut self) {
        self.waiting_ids.clear();
        if !self.is_queue_live {
            self.set_queue(self.queue().clone());
        }
    }

    /// Merges the questions from before a restart.
    pub(crate) fn restore_questions(&mut self, stored: StoredQuestions) {
        let live = std::mem::replace(&mut self.stored, stored);
        let was_queue_live = std::mem::take(&mut self.is_queue_live);
        // A disk that was stalled at the start delivers its questions after those on air.
        let stored = &mut self.stored;
        let live_ids = Vec::from_iter(live.own_questions.iter().map(|own| own.question.id));
        (stored.own_questions).retain(|own| !live_ids.contains(&own.question.id));
        stored.own_questions.extend(live.own_questions);
        stored.withdrawn_ids = append_ids(
            &stored.withdrawn_ids,
            &live.withdrawn_ids,
            MAX_DISMISSED_COUNT,
        );
        let expired_questions = live.expired_questions.iter();
        let expired_questions =
            expired_questions.filter(|question| !stored.expired_questions.contains(question));
        stored.expired_questions = (stored
            .expired_questions
            .iter()
            .chain(expired_questions)
            .cloned())
        .collect();
        stored.expired_own_ids.extend(live.expired_own_ids);
        self.record_dismissals(&live.seen_dismissed_ids);
        if was_queue_live {
            self.set_queue(live.queue);
        } else if !live.queue.questions.is_empty() {
            // This process has read another file before.
            let queue = std::mem::replace(&mut self.stored.queue, live.queue);
            self.add_orphans(&queue.questions);
        }
        self.add_orphans(&live.orphaned_questions);
        self.derive_statuses();
    }

    fn list_open_questions(&self) -> Vec<Question> {
        [&*self.stored.orphaned_questions, &self.queue().questions].concat()
    }
}
