//! The question queue, and the questions that this station's user asks and withdraws.
//!
//! Every station keeps the last queue that a presenter announced, and announces it if it becomes
//! the presenter. The queue is also the acknowledgement: an asker submits its question whenever
//! the queue lists it neither as open nor as dismissed. Any other station that saw such a question
//! in an earlier queue relays it, and likewise a lost dismissal.

mod lifetime;
mod replication;

use std::sync::Arc;

use lectern_types::limits::MAX_QUESTION_BYTES;
use lectern_types::{CommandError, OwnQuestion, Question, QuestionId, QuestionStatus};
use lectern_wire::state::{MAX_DISMISSED_COUNT, QuestionList, StoredQuestions};

use crate::validation::check_limit;

/// Maximum number of one station's questions that are not dismissed.
const MAX_OWN_QUESTION_COUNT: usize = 10;
/// The own questions that are kept, dismissed ones included. An undo may restore those.
const MAX_KEPT_OWN_COUNT: usize = 2 * MAX_OWN_QUESTION_COUNT;

/// The replicated queue and the questions that this station asked.
#[derive(Debug)]
pub(crate) struct Questions {
    station_name: Arc<str>,
    next_id: QuestionId,
    pub stored: StoredQuestions,
    /// The queue without the questions that an earlier presenter dismissed.
    shown_questions: Arc<[Question]>,
    /// Whether the queue is one that a presenter announced since the start or the last expiry.
    is_queue_live: bool,
    /// The own questions that were asked without a presenter. They join the next presenter's seminar.
    pub waiting_ids: Vec<QuestionId>,
}

impl Questions {
    pub(crate) fn new(station_name: Arc<str>, first_id: QuestionId) -> Self {
        Self {
            station_name,
            next_id: first_id,
            stored: StoredQuestions::default(),
            shown_questions: Arc::default(),
            is_queue_live: false,
            waiting_ids: Vec::new(),
        }
    }

    pub(crate) fn queue(&self) -> &QuestionList {
        &self.stored.queue
    }

    pub(crate) fn shown_questions(&self) -> &Arc<[Question]> {
        &self.shown_questions
    }

    pub(crate) fn own_questions(&self) -> &[OwnQuestion] {
        &self.stored.own_questions
    }

    pub(crate) fn ask_question(&mut self, text: String) -> Result<QuestionId, CommandError> {
        let own_questions = self.own_questions().iter();
        let open_count = own_questions.filter(|own| is_open(own)).count();
        lectern_types::check_text_length("the question", &text, MAX_QUESTION_BYTES)?;
        check_limit(
            "open questions from one campus",
            open_count + 1,
            MAX_OWN_QUESTION_COUNT,
        )?;
        let question = Question {
            id: self.next_id,
            asker: self.station_name.to_string(),
            text,
        };
        self.next_id.0 = self.next_id.0.wrapping_add(1);
        let id = question.id;
        self.add_own_question(question);
        Ok(id)
    }

    fn add_own_question(&mut self, question: Question) {
        let own_questions = &mut self.stored.own_questions;
        if own_questions.len() >= MAX_KEPT_OWN_COUNT {
            own_questions.extract_if(.., |own| !is_open(own)).next();
        }
        let status = QuestionStatus::Sending;
        own_questions.push(OwnQuestion { question, status });
    }

    fn find_own_question(&self, id: QuestionId) -> Option<&OwnQuestion> {
        let mut own_questions = self.own_questions().iter();
        own_questions.find(|own| own.question.id == id)
    }

    /// Returns a queued question under this station's name that a restart has made it forget.
    fn find_forgotten_question(&self, id: QuestionId) -> Option<&Question> {
        let mut questions = self.queue().questions.iter();
        questions
            .find(|question| question.id == id && *question.asker == *self.station_name)
            .filter(|_| self.find_own_question(id).is_none())
    }

    /// Withdraws an own question. The presenter may dismiss any question.
    pub(crate) fn dismiss_question(
        &mut self,
        id: QuestionId,
        is_presenter: bool,
    ) -> Result<(), CommandError> {
        if is_presenter && is_listed(self.queue(), id) {
            self.remove_questions(&[id]);
            return Ok(());
        }
        if let Some(question) = self.find_forgotten_question(id) {
            self.add_own_question(question.clone());
        }
        let stored = &mut self.stored;
        if let Some(own) = (stored.own_questions.iter_mut()).find(|own| own.question.id == id) {
            own.status = QuestionStatus::Dismissed;
            stored.withdrawn_ids = append_ids(&stored.withdrawn_ids, &[id], MAX_DISMISSED_COUNT);
        } else if !is_listed(&stored.queue, id) {
            return Err(CommandError::NoSuchQuestion);
        } else {
            return Err(CommandError::NotPresenter);
        }
        Ok(())
    }

    /// Moves the questions with `ids` to the dismissed list, whether or not they are queued.
    pub(crate) fn remove_questions(&mut self, ids: &[QuestionId]) {
        let queue = self.queue();
        let kept_questions =
            (queue.questions.iter()).filter(|question| !ids.contains(&question.id));
        self.set_queue(QuestionList {
            questions: kept_questions.cloned().collect(),
            dismissed_ids: append_ids(&queue.dismissed_ids, ids, MAX_DISMISSED_COUNT).into(),
        });
    }

    /// Returns whether the question is this station's, also from before a restart, and is not withdrawn.
    pub(crate) fn is_own_open_question(&self, id: QuestionId) -> bool {
        self.find_own_question(id).is_some_and(is_open)
            || self.find_forgotten_question(id).is_some()
    }

    /// Inserts dismissed questions under new IDs, each after the questions that preceded its index in
    /// `former_ids`. Only the presenter calls this.
    pub(crate) fn reinsert_questions(
        &mut self,
        former_ids: &[QuestionId],
        entries: Vec<(usize, Question)>,
    ) {
        let mut questions = self.queue().questions.to_vec();
        for (index, mut question) in entries {
            question.id = question.id.get_restored_id();
            let previous_index = questions.iter().rposition(|other| {
                (former_ids[..index].iter()).any(|id| id.is_same_question(other.id))
            });
            questions.insert(previous_index.map_or(0, |index| index + 1), question);
        }
        self.set_queue(QuestionList {
            questions: questions.into(),
            dismissed_ids: self.queue().dismissed_ids.clone(),
        });
    }
}

fn is_open(own: &OwnQuestion) -> bool {
    own.status != QuestionStatus::Dismissed
}

/// Returns the newest `max_count` of `ids` followed by `new_ids`, each once and oldest first.
pub(crate) fn append_ids(
    ids: &[QuestionId],
    new_ids: &[QuestionId],
    max_count: usize,
) -> Vec<QuestionId> {
    let kept_ids = ids.iter().filter(|id| !new_ids.contains(id));
    let mut ids = Vec::from_iter(kept_ids.chain(new_ids).copied());
    ids.drain(..ids.len().saturating_sub(max_count));
    ids
}

pub(crate) fn list_ids(questions: &[Question]) -> Vec<QuestionId> {
    questions.iter().map(|question| question.id).collect()
}

fn is_listed(queue: &QuestionList, id: QuestionId) -> bool {
    queue.questions.iter().any(|question| question.id == id)
}

/// Returns whether `queue` lists the question as open or as dismissed.
fn is_known(queue: &QuestionList, id: QuestionId) -> bool {
    is_listed(queue, id) || queue.dismissed_ids.contains(&id)
}
