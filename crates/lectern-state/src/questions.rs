//! The question queue, and the delivery of this station's own questions to the presenter.
//!
//! Every station keeps the last queue that a presenter announced, and announces it if it becomes
//! the presenter. The queue is also the acknowledgement: an asker submits its question whenever
//! the queue lists it neither as open nor as dismissed. Any other station that saw such a question
//! in an earlier queue relays it with its own next submission or slot, and likewise a lost dismissal.

use std::sync::Arc;

use lectern_types::limits::{MAX_QUESTION_BYTES, MAX_QUESTION_COUNT};
use lectern_types::{CommandError, OwnQuestion, Question, QuestionId, QuestionStatus};
use lectern_wire::state::{MAX_DISMISSED_COUNT, QuestionList};

use crate::validation::check_limit;

/// Maximum number of one station's questions that are not dismissed.
const MAX_OWN_QUESTION_COUNT: usize = 10;
/// The text and names that a holder relays at once. More would delay its other cold state.
const MAX_RELAYED_BYTES: usize = 1000;

/// The replicated queue and the questions that this station asked.
#[derive(Debug)]
pub(crate) struct Questions {
    station_name: Arc<str>,
    next_id: QuestionId,
    queue: QuestionList,
    own_questions: Vec<OwnQuestion>,
    /// The own questions of the last presenter's seminar, which end with it.
    seminar_ids: Vec<QuestionId>,
    /// The own questions that the user dismissed, as opposed to the presenter, oldest first.
    withdrawn_ids: Vec<QuestionId>,
    /// The questions that left the queue without a dismissal, oldest first.
    orphaned_questions: Vec<Question>,
    /// The dismissals that any queue has listed, oldest first. A later presenter may lack them.
    seen_dismissed_ids: Vec<QuestionId>,
}

impl Questions {
    pub(crate) fn new(station_name: Arc<str>, first_id: QuestionId) -> Self {
        Self {
            station_name,
            next_id: first_id,
            queue: QuestionList::default(),
            own_questions: Vec::new(),
            seminar_ids: Vec::new(),
            withdrawn_ids: Vec::new(),
            orphaned_questions: Vec::new(),
            seen_dismissed_ids: Vec::new(),
        }
    }

    pub(crate) fn queue(&self) -> &QuestionList {
        &self.queue
    }

    pub(crate) fn own_questions(&self) -> &[OwnQuestion] {
        &self.own_questions
    }

    pub(crate) fn ask_question(&mut self, text: String) -> Result<(), CommandError> {
        let is_open = |own: &OwnQuestion| own.status != QuestionStatus::Dismissed;
        let open_count = self.own_questions.iter().filter(|own| is_open(own)).count();
        check_limit(
            "the question length in bytes",
            text.len(),
            MAX_QUESTION_BYTES,
        )?;
        check_limit(
            "the number of this station's open questions",
            open_count + 1,
            MAX_OWN_QUESTION_COUNT,
        )?;
        if self.own_questions.len() >= 2 * MAX_OWN_QUESTION_COUNT {
            self.own_questions
                .extract_if(.., |own| !is_open(own))
                .next();
        }
        let question = Question {
            id: self.next_id,
            asker: self.station_name.to_string(),
            text,
        };
        self.next_id.0 = self.next_id.0.wrapping_add(1);
        self.own_questions.push(OwnQuestion {
            question,
            status: QuestionStatus::Sending,
        });
        Ok(())
    }

    /// Withdraws an own question. The presenter may dismiss any question.
    ///
    /// A restarted station recognizes its earlier questions by its name. It never submits them again.
    pub(crate) fn dismiss_question(
        &mut self,
        id: QuestionId,
        is_presenter: bool,
    ) -> Result<(), CommandError> {
        let is_forgotten = |question: &&Question| {
            question.id == id
                && *question.asker == *self.station_name
                && self.own_questions.iter().all(|own| own.question.id != id)
        };
        if !is_presenter && let Some(question) = self.queue.questions.iter().find(is_forgotten) {
            self.own_questions.push(OwnQuestion {
                question: question.clone(),
                status: QuestionStatus::Queued,
            });
        }
        if let Some(own) = self
            .own_questions
            .iter_mut()
            .find(|own| own.question.id == id)
        {
            own.status = QuestionStatus::Dismissed;
            self.withdrawn_ids.retain(|&other_id| other_id != id);
            self.withdrawn_ids.push(id);
            keep_newest_ids(&mut self.withdrawn_ids);
        } else if !is_listed(&self.queue, id) {
            return Err(CommandError::NoSuchQuestion);
        } else if is_presenter {
            self.apply_submissions(&QuestionList {
                dismissed_ids: [id].into(),
                ..Default::default()
            });
        } else {
            return Err(CommandError::NotPresenter);
        }
        Ok(())
    }

    /// Returns whether the question is this station's, also from before a restart, and is not withdrawn.
    pub(crate) fn is_own_open_question(&self, id: QuestionId) -> bool {
        match self.own_questions.iter().find(|own| own.question.id == id) {
            Some(own) => own.status != QuestionStatus::Dismissed,
            None => {
                let mut questions = self.queue.questions.iter();
                questions.any(|question| question.id == id && *question.asker == *self.station_name)
            }
        }
    }

    /// Inserts dismissed questions at their former indices, under new IDs. Only the presenter calls this.
    pub(crate) fn restore_questions(&mut self, entries: Vec<(usize, Question)>) {
        let mut questions = self.queue.questions.to_vec();
        for (index, mut question) in entries {
            self.withdrawn_ids.retain(|&id| id != question.id);
            question.id = question.id.get_restored_id();
            questions.insert(index.min(questions.len()), question);
        }
        self.set_queue(QuestionList {
            questions: questions.into(),
            dismissed_ids: self.queue.dismissed_ids.clone(),
        });
    }

    /// Gives each own question that `queue` has restored its new ID. A withdrawal still holds.
    fn follow_restored_questions(&mut self, queue: &QuestionList) {
        for own in &mut self.own_questions {
            let old_id = own.question.id;
            let mut queued_ids = queue.questions.iter().map(|question| question.id);
            if let Some(id) = queued_ids.find(|id| id.is_restored_from(old_id)) {
                own.question.id = id;
                match self.withdrawn_ids.iter_mut().find(|id| **id == old_id) {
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
        let own_questions = Vec::from_iter(self.iter_own_questions(QuestionStatus::Sending));
        let mut byte_count = 0;
        let mut questions: Vec<_> = self
            .orphaned_questions
            .iter()
            .filter(|question| !self.is_removed(question.id))
            .take(
                MAX_QUESTION_COUNT.saturating_sub(self.queue.questions.len() + own_questions.len()),
            )
            .take_while(|question| {
                byte_count += question.asker.len() + question.text.len();
                byte_count <= MAX_RELAYED_BYTES
            })
            .cloned()
            .collect();
        for question in own_questions {
            if !questions.contains(question) {
                questions.push(question.clone());
            }
        }
        let open_ids = self.queue.questions.iter().map(|question| question.id);
        QuestionList {
            questions: questions.into(),
            dismissed_ids: open_ids.filter(|&id| self.is_removed(id)).collect(),
        }
    }

    fn is_removed(&self, id: QuestionId) -> bool {
        self.withdrawn_ids.contains(&id) || self.seen_dismissed_ids.contains(&id)
    }

    /// Merges everything that this station would submit into the queue. Only the presenter calls this.
    pub(crate) fn apply_local_submissions(&mut self) {
        while self.apply_submissions(&self.get_submissions()) {}
    }

    /// Returns whether the queue has room for an own question that it lacks, or lists a withdrawn one.
    pub(crate) fn has_own_submissions(&self) -> bool {
        let is_withdrawn = |question: &Question| self.withdrawn_ids.contains(&question.id);
        self.has_room()
            && self
                .iter_own_questions(QuestionStatus::Sending)
                .next()
                .is_some()
            || self.queue.questions.iter().any(is_withdrawn)
    }

    fn has_room(&self) -> bool {
        self.queue.questions.len() < MAX_QUESTION_COUNT
    }

    fn iter_own_questions(&self, status: QuestionStatus) -> impl Iterator<Item = &Question> {
        let own_questions = self.own_questions.iter();
        own_questions
            .filter(move |own| own.status == status)
            .map(|own| &own.question)
    }

    /// Merges a holder's submissions and returns whether the queue changed. Only the presenter calls this.
    pub(crate) fn apply_submissions(&mut self, submissions: &QuestionList) -> bool {
        let queue = &self.queue;
        let mut added_questions = submissions
            .questions
            .iter()
            .filter(|question| !is_known(queue, question.id))
            .peekable();
        let mut removed_ids = submissions
            .dismissed_ids
            .iter()
            .filter(|&&id| is_listed(queue, id))
            .peekable();
        let can_add = self.has_room() && added_questions.peek().is_some();
        if !can_add && removed_ids.peek().is_none() {
            return false;
        }
        let dismissed_ids: Vec<_> = queue
            .dismissed_ids
            .iter()
            .chain(removed_ids)
            .copied()
            .collect();
        let open_questions = queue
            .questions
            .iter()
            .filter(|question| !dismissed_ids.contains(&question.id));
        self.set_queue(QuestionList {
            questions: open_questions
                .chain(added_questions)
                .take(MAX_QUESTION_COUNT)
                .cloned()
                .collect(),
            dismissed_ids: dismissed_ids[dismissed_ids.len().saturating_sub(MAX_DISMISSED_COUNT)..]
                .into(),
        });
        true
    }

    /// Replaces the queue and derives the status of the own questions from it.
    pub(crate) fn set_queue(&mut self, queue: QuestionList) {
        self.follow_restored_questions(&queue);
        for own in self
            .own_questions
            .iter_mut()
            .filter(|own| own.status != QuestionStatus::Dismissed)
        {
            own.status = if queue.dismissed_ids.contains(&own.question.id) {
                QuestionStatus::Dismissed
            } else if is_listed(&queue, own.question.id) {
                QuestionStatus::Queued
            } else {
                QuestionStatus::Sending
            };
        }
        self.orphaned_questions
            .extend_from_slice(&self.queue.questions);
        self.orphaned_questions
            .retain(|question| !is_known(&queue, question.id));
        self.orphaned_questions.truncate(MAX_QUESTION_COUNT);
        self.seen_dismissed_ids
            .retain(|id| !queue.dismissed_ids.contains(id));
        keep_newest_ids(&mut self.seen_dismissed_ids);
        self.seen_dismissed_ids
            .extend_from_slice(&queue.dismissed_ids);
        self.queue = queue;
    }

    /// Records that the own questions so far belong to the current seminar.
    pub(crate) fn mark_own_questions(&mut self) {
        self.seminar_ids = self
            .own_questions
            .iter()
            .map(|own| own.question.id)
            .collect();
    }

    /// Dismisses every question of the seminar, whether or not it reached the queue.
    pub(crate) fn dismiss_all_questions(&mut self) {
        for own in &mut self.own_questions {
            if self.seminar_ids.contains(&own.question.id) {
                own.status = QuestionStatus::Dismissed;
            }
        }
        let questions = self.orphaned_questions.iter().chain(&*self.queue.questions);
        let mut dismissed_ids = self.queue.dismissed_ids.to_vec();
        dismissed_ids.extend(questions.map(|question| question.id));
        keep_newest_ids(&mut dismissed_ids);
        self.set_queue(QuestionList {
            dismissed_ids: dismissed_ids.into(),
            ..Default::default()
        });
        self.orphaned_questions.clear();
    }

    /// Discards a queue that no presenter has announced for long. Questions that never arrived remain.
    pub(crate) fn expire_queue(&mut self) {
        self.queue = QuestionList::default();
        self.orphaned_questions.clear();
        self.own_questions
            .retain(|own| own.status == QuestionStatus::Sending);
    }
}

/// Shortens `ids`, which are oldest first, to [`MAX_DISMISSED_COUNT`].
fn keep_newest_ids(ids: &mut Vec<QuestionId>) {
    ids.drain(..ids.len().saturating_sub(MAX_DISMISSED_COUNT));
}

fn is_listed(queue: &QuestionList, id: QuestionId) -> bool {
    queue.questions.iter().any(|question| question.id == id)
}

/// Returns whether `queue` lists the question as open or as dismissed.
fn is_known(queue: &QuestionList, id: QuestionId) -> bool {
    is_listed(queue, id) || queue.dismissed_ids.contains(&id)
}
