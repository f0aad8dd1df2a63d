//! Compares the presenter's queue with what this station knows, and submits or applies the difference.

use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_types::{Question, QuestionId, QuestionStatus};
use lectern_wire::state::{MAX_DISMISSED_COUNT, QuestionList};

use super::{Questions, append_ids, is_known, is_listed, is_open};
use crate::submission::take_bytes;

/// The text and names that accompany the own submissions. More would delay a holder's other cold state.
const MAX_ACCOMPANYING_BYTES: usize = 1000;
/// The dismissals that a station remembers, so that a stale copy does not bring a question back.
const MAX_SEEN_DISMISSED_COUNT: usize = 10 * MAX_DISMISSED_COUNT;
/// A full queue, and the one that filled up before those questions returned.
const MAX_ORPHAN_COUNT: usize = 2 * MAX_QUESTION_COUNT;

impl Questions {
    /// Replaces the queue with the presenter's, which may be this station.
    pub(crate) fn set_queue(&mut self, queue: QuestionList) {
        if std::mem::replace(&mut self.is_queue_live, true) && queue == self.stored.queue {
            return;
        }
        let old_queue = std::mem::replace(&mut self.stored.queue, queue.clone());
        self.record_dismissals(&queue.dismissed_ids);
        self.add_orphans(&old_queue.questions);
        self.derive_statuses();
    }

    pub(super) fn record_dismissals(&mut self, ids: &[QuestionId]) {
        let seen_ids = &mut self.stored.seen_dismissed_ids;
        *seen_ids = append_ids(seen_ids, ids, MAX_SEEN_DISMISSED_COUNT).into();
    }

    /// Appends `questions` to the orphans, and keeps only those that are neither queued nor dismissed.
    pub(super) fn add_orphans(&mut self, questions: &[Question]) {
        let mut orphans = Vec::<Question>::new();
        for question in self.stored.orphaned_questions.iter().chain(questions) {
            let id = question.id;
            if !is_listed(self.queue(), id)
                && !self.stored.seen_dismissed_ids.contains(&id)
                && orphans.iter().all(|orphan| orphan.id != id)
            {
                orphans.push(question.clone());
            }
        }
        orphans.truncate(MAX_ORPHAN_COUNT);
        self.stored.orphaned_questions = orphans.into();
    }

    /// Derives the shown questions and the status of the own ones from the queue.
    pub(super) fn derive_statuses(&mut self) {
        self.follow_reinserted_questions();
        let stored = &mut self.stored;
        for own in stored.own_questions.iter_mut().filter(|own| is_open(own)) {
            own.status = if stored.seen_dismissed_ids.contains(&own.question.id) {
                QuestionStatus::Dismissed
            } else if is_listed(&stored.queue, own.question.id) {
                QuestionStatus::Queued
            } else {
                QuestionStatus::Sending
            };
        }
        // The user sees a withdrawn question for as long as the station transmits its withdrawal.
        let is_shown = |question: &&Question| {
            !stored.seen_dismissed_ids.contains(&question.id)
                || stored.withdrawn_ids.contains(&question.id)
        };
        let questions = stored.queue.questions.iter();
        self.shown_questions = questions.filter(is_shown).cloned().collect();
    }

    /// Gives each own question whose dismissal was undone its new ID. A withdrawal still holds.
    fn follow_reinserted_questions(&mut self) {
        let stored = &mut self.stored;
        for own in &mut stored.own_questions {
            let old_id = own.question.id;
            let mut queued_ids = stored.queue.questions.iter().map(|question| question.id);
            if let Some(id) = queued_ids.find(|id| id.is_restored_from(old_id)) {
                own.question.id = id;
                match stored.withdrawn_ids.iter_mut().find(|id| **id == old_id) {
                    Some(withdrawn_id) => *withdrawn_id = id,
                    None => own.status = QuestionStatus::Queued,
                }
            }
        }
    }

    /// Returns [`Self::get_submissions`] after the own questions that an earlier presenter queued.
    /// A new presenter's copy may lack those, and its queue takes a whole transfer to show that.
    pub(crate) fn get_hand_over_submissions(&self) -> QuestionList {
        let submissions = self.get_submissions();
        let queued_questions = self.iter_own_questions(QuestionStatus::Queued);
        QuestionList {
            questions: queued_questions
                .chain(&*submissions.questions)
                .cloned()
                .collect(),
            dismissed_ids: submissions.dismissed_ids,
        }
    }

    /// Returns the own submissions, the oldest orphaned questions and the dismissals that the queue lacks.
    /// Own questions are listed even if the queue is full, since the presenter's may have room again.
    pub(crate) fn get_submissions(&self) -> QuestionList {
        let mut questions = take_bytes(
            &mut self.iter_orphans().peekable(),
            MAX_ACCOMPANYING_BYTES,
            |question| question.asker.len() + question.text.len(),
        );
        for question in self.iter_own_questions(QuestionStatus::Sending) {
            if !questions.contains(&question) {
                questions.push(question);
            }
        }
        let open_ids = self.queue().questions.iter().map(|question| question.id);
        let is_queue_shown = self.shown_questions.len() == open_ids.len();
        let is_removed = |id: &QuestionId| {
            self.stored.withdrawn_ids.contains(id)
                || !is_queue_shown && self.stored.seen_dismissed_ids.contains(id)
        };
        QuestionList {
            questions: questions.into_iter().cloned().collect(),
            dismissed_ids: open_ids.filter(is_removed).collect(),
        }
    }

    /// Lists the orphaned questions for which the queue has room, oldest first.
    pub(crate) fn iter_orphans(&self) -> impl Iterator<Item = &Question> {
        let own_count = self.iter_own_questions(QuestionStatus::Sending).count();
        (self.stored.orphaned_questions.iter())
            .filter(|question| !self.stored.withdrawn_ids.contains(&question.id))
            .take(self.count_vacancies().saturating_sub(own_count))
    }

    /// Returns the number of listed questions that this station has seen dismissed.
    pub(crate) fn count_stale_questions(&self) -> usize {
        self.queue()
            .questions
            .len()
            .saturating_sub(self.shown_questions.len())
    }

    /// Merges everything that this station would submit into the queue. Only the presenter calls this.
    pub(crate) fn apply_local_submissions(&mut self) {
        while self.apply_submissions(&self.get_submissions()) {}
    }

    /// Returns whether the queue has room for an own question that it lacks, or lists a withdrawn one.
    pub(crate) fn has_own_submissions(&self) -> bool {
        let is_withdrawn = |question: &Question| self.stored.withdrawn_ids.contains(&question.id);
        let mut unsent_questions = self.iter_own_questions(QuestionStatus::Sending);
        self.count_vacancies() > 0 && unsent_questions.next().is_some()
            || self.queue().questions.iter().any(is_withdrawn)
    }

    fn count_vacancies(&self) -> usize {
        MAX_QUESTION_COUNT.saturating_sub(self.queue().questions.len())
    }

    fn iter_own_questions(&self, status: QuestionStatus) -> impl Iterator<Item = &Question> {
        let own_questions = self.own_questions().iter();
        own_questions
            .filter(move |own| own.status == status)
            .map(|own| &own.question)
    }

    /// Merges a station's submissions and returns whether the queue changed. Only the presenter calls this.
    pub(crate) fn apply_submissions(&mut self, submissions: &QuestionList) -> bool {
        let queue = self.queue();
        // The sender of a stale question missed its dismissal, so that is announced again.
        let (stale_questions, new_questions): (Vec<_>, Vec<_>) = (submissions.questions.iter())
            .filter(|question| !is_known(queue, question.id))
            .partition(|question| self.stored.seen_dismissed_ids.contains(&question.id));
        let removed_ids: Vec<_> = (submissions.dismissed_ids.iter().copied())
            .filter(|&id| is_listed(queue, id))
            .chain(stale_questions.iter().map(|question| question.id))
            .collect();
        if !removed_ids.is_empty() {
            self.remove_questions(&removed_ids);
        }
        let added_count = new_questions.len().min(self.count_vacancies());
        if added_count > 0 {
            let (queue, added_questions) = (self.queue(), new_questions.into_iter());
            let questions = (queue.questions.iter()).chain(added_questions.take(added_count));
            self.set_queue(QuestionList {
                questions: questions.cloned().collect(),
                dismissed_ids: queue.dismissed_ids.clone(),
            });
        }
        !removed_ids.is_empty() || added_count > 0
    }
}
