//! The presenter's removals of questions, which it can take back.

use std::collections::VecDeque;
use std::sync::Arc;

use lectern_types::QuestionId;
use lectern_wire::state::AdmittedQuestion;

const MAX_UNDO_DEPTH: usize = 20;

/// The questions of each removal, oldest first.
#[derive(Debug, Default)]
pub(crate) struct UndoHistory(VecDeque<Vec<AdmittedQuestion>>);

impl UndoHistory {
    pub(crate) fn record_removal(&mut self, questions: Vec<AdmittedQuestion>) {
        if !questions.is_empty() {
            self.0.push_back(questions);
            self.0.drain(..self.0.len().saturating_sub(MAX_UNDO_DEPTH));
        }
    }

    /// Keeps an undo from restoring the question `id`, which its author has withdrawn.
    pub(crate) fn forget_question(&mut self, id: QuestionId) {
        self.0.retain_mut(|questions| {
            questions.retain(|question| !question.value.id.is_same_question(id));
            !questions.is_empty()
        });
    }

    /// Returns the number of questions that [`Self::undo_removal`] would return.
    pub(crate) fn get_question_count(&self) -> usize {
        self.0.back().map_or(0, Vec::len)
    }

    /// Returns the questions of the newest removal, under new IDs and in their old positions.
    pub(crate) fn undo_removal(&mut self) -> Option<Vec<AdmittedQuestion>> {
        let mut questions = self.0.pop_back()?;
        for question in &mut questions {
            let id = &mut Arc::make_mut(&mut question.value).id;
            *id = id.get_restored_id();
        }
        Some(questions)
    }
}
