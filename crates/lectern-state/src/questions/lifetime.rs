//! What the end of a seminar and a restart do to the questions.
//!
//! A timer can be wrong about the end, because an outage or a restart may hide the next presenter.
//! So it only sets the questions aside, and the next presenter's queue settles what becomes of them.

use std::sync::Arc;

use lectern_types::{Question, QuestionStatus};
use lectern_wire::state::{MAX_DISMISSED_COUNT, StoredQuestions};

use super::{Questions, append_ids, is_listed, list_ids};
use crate::expiry::Expiry;

impl Questions {
    /// Records that the own questions so far belong to the current seminar.
    pub(crate) fn mark_own_questions(&mut self) {
        let own_questions = self.own_questions().iter();
        self.seminar_ids = own_questions.map(|own| own.question.id).collect();
    }

    /// Dismisses every question of the seminar, whether or not it reached the queue.
    pub(crate) fn dismiss_all_questions(&mut self) {
        self.mark_own_questions();
        self.close_own_questions();
        self.remove_questions(&list_ids(&self.list_open_questions()));
    }

    /// Sets the questions of a seminar that a timer has ended aside.
    pub(crate) fn expire_questions(&mut self, expiry: Expiry) {
        let open_questions = self.list_open_questions();
        let open_ids = list_ids(&open_questions);
        if !open_questions.is_empty() {
            let own_ids = self.own_questions().iter().map(|own| own.question.id);
            self.stored.expired_own_ids = own_ids.filter(|id| open_ids.contains(id)).collect();
            self.stored.expired_questions = open_questions;
            self.stored.is_dismissal_pending = true;
        }
        match expiry {
            Expiry::SeminarEnded => self.close_own_questions(),
            // A question that never arrived waits for the next presenter.
            Expiry::PresenterTimedOut => {
                self.stored.is_dismissal_pending = false;
                self.stored.queue.dismissed_ids = Arc::default();
                self.stored.own_questions.retain(|own| {
                    own.status == QuestionStatus::Sending && !open_ids.contains(&own.question.id)
                });
            }
        }
        self.stored.queue.questions = Arc::default();
        self.stored.orphaned_questions = Arc::default();
        self.is_queue_live = false;
        self.derive_statuses();
    }

    /// Reopens the expired questions if the new queue lists one of them. Otherwise their end stands.
    pub(super) fn settle_expiry(&mut self) {
        let expired_ids = list_ids(&self.stored.expired_questions);
        let is_dismissal_pending = std::mem::take(&mut self.stored.is_dismissal_pending);
        let is_continued = expired_ids.iter().any(|&id| is_listed(self.queue(), id));
        if !is_continued && !is_dismissal_pending {
            return;
        }
        let questions = std::mem::take(&mut self.stored.expired_questions);
        let mut own_ids = std::mem::take(&mut self.stored.expired_own_ids);
        if !is_continued {
            return self.record_dismissals(&expired_ids);
        }
        own_ids.retain(|id| !self.stored.withdrawn_ids.contains(id));
        (self.stored.own_questions).retain(|own| !own_ids.contains(&own.question.id));
        for question in (questions.iter()).filter(|question| own_ids.contains(&question.id)) {
            self.add_own_question(question.clone());
        }
        self.add_orphans(&questions);
    }

    /// Makes the own queue the presenter's. It lists the end of the previous seminar for those that missed it.
    pub(crate) fn start_presenting(&mut self) {
        if !self.is_queue_live {
            let is_pending = self.stored.is_dismissal_pending;
            let ids = is_pending.then(|| list_ids(&self.stored.expired_questions));
            self.remove_questions(&ids.unwrap_or_default());
        }
    }

    /// Merges the questions from before a restart, whose seminar has ended with `expiry`, if any.
    pub(crate) fn restore_questions(&mut self, stored: StoredQuestions, expiry: Option<Expiry>) {
        let live = std::mem::replace(&mut self.stored, stored);
        let (was_queue_live, live_seminar_ids) = (self.is_queue_live, self.seminar_ids.clone());
        self.is_queue_live = false;
        self.mark_own_questions();
        if let Some(expiry) = expiry {
            self.close_own_questions();
            self.expire_questions(expiry);
        }
        // A disk that was stalled at the start delivers its questions after those on air.
        self.seminar_ids.extend(live_seminar_ids);
        let stored = &mut self.stored;
        let live_ids = Vec::from_iter(live.own_questions.iter().map(|own| own.question.id));
        (stored.own_questions).retain(|own| !live_ids.contains(&own.question.id));
        stored.own_questions.extend(live.own_questions);
        stored.withdrawn_ids = append_ids(
            &stored.withdrawn_ids,
            &live.withdrawn_ids,
            MAX_DISMISSED_COUNT,
        );
        self.record_dismissals(&live.seen_dismissed_ids);
        if was_queue_live {
            self.set_queue(live.queue);
        }
        self.add_orphans(&live.orphaned_questions);
        self.derive_statuses();
    }

    fn list_open_questions(&self) -> Arc<[Question]> {
        [&*self.stored.orphaned_questions, &self.queue().questions]
            .concat()
            .into()
    }

    fn close_own_questions(&mut self) {
        for own in &mut self.stored.own_questions {
            if self.seminar_ids.contains(&own.question.id) {
                own.status = QuestionStatus::Dismissed;
            }
        }
    }
}
