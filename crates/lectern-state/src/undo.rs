//! The presenter's dismissals, which it can take back.

use std::collections::VecDeque;

use lectern_types::limits::MAX_QUESTION_COUNT;
use lectern_types::{CommandError, Question, QuestionId};

use crate::questions::{Questions, list_ids};
use crate::validation::check_limit;

const MAX_UNDO_DEPTH: usize = 20;

/// The IDs of the queue before one dismissal, and the dismissed questions with their indices in it.
type Dismissal = (Vec<QuestionId>, Vec<(usize, Question)>);

/// The dismissals, oldest first.
#[derive(Debug, Default)]
pub(crate) struct UndoHistory(VecDeque<Dismissal>);

impl UndoHistory {
    /// Records that the questions of `queue` that `is_dismissed` selects are about to be dismissed.
    pub(crate) fn record_dismissal(
        &mut self,
        queue: &[Question],
        is_dismissed: impl Fn(QuestionId) -> bool,
    ) {
        let entries = queue.iter().cloned().enumerate();
        let entries = Vec::from_iter(entries.filter(|(_, question)| is_dismissed(question.id)));
        if !entries.is_empty() {
            self.0.push_back((list_ids(queue), entries));
            self.0.drain(..self.0.len().saturating_sub(MAX_UNDO_DEPTH));
        }
    }

    /// Keeps an undo from restoring the question `id`, which its author has withdrawn.
    pub(crate) fn forget_question(&mut self, id: QuestionId) {
        self.0.retain_mut(|(_, entries)| {
            entries.retain(|(_, question)| !question.id.is_same_question(id));
            !entries.is_empty()
        });
    }

    /// Returns the number of questions that [`Self::undo_dismissal`] would restore.
    pub(crate) fn get_question_count(&self) -> usize {
        self.0.back().map_or(0, |(_, entries)| entries.len())
    }

    pub(crate) fn undo_dismissal(&mut self, questions: &mut Questions) -> Result<(), CommandError> {
        let question_count = questions.queue().questions.len() + self.get_question_count();
        check_limit("questions in the queue", question_count, MAX_QUESTION_COUNT)?;
        let (former_ids, entries) = self.0.pop_back().ok_or(CommandError::NothingToUndo)?;
        questions.reinsert_questions(&former_ids, entries);
        Ok(())
    }
}
