//! The questions that a station carries for the students of its classroom.

use lectern_types::{CommandError, LocalTime, QuestionId};

use super::SoftState;

impl SoftState {
    /// Submits a new question, even if a stored one has the same text, and returns its ID.
    pub fn ask_new_question(
        &mut self,
        now: LocalTime,
        text: String,
    ) -> Result<QuestionId, CommandError> {
        self.seminar.check_not_ended()?;
        let id = self.seminar.questions.ask_question(text)?;
        self.record_question(now, id);
        self.has_used_channel = true;
        self.update_derived_state(now);
        Ok(id)
    }

    /// Withdraws an own question for its student. That sends nothing else, and the presenter cannot undo it.
    pub fn withdraw_student_question(&mut self, now: LocalTime, id: QuestionId) {
        self.seminar.undo_history.forget_question(id);
        let is_presenter = self.is_presenter();
        let result = self.seminar.questions.dismiss_question(id, is_presenter);
        if result.is_ok() && !self.has_used_channel {
            self.student_withdrawal_ids.push(id);
            self.are_submissions_changed = true;
        }
        self.update_derived_state(now);
    }

    /// Has the state stored although the station only listens, because a student's question names its seminar.
    pub fn keep_seminar(&mut self, now: LocalTime) {
        self.has_restored_state = true;
        self.update_derived_state(now);
    }

    /// Lists the queued questions that students have withdrawn before the station's user has used the channel.
    pub(super) fn list_student_withdrawals(&self) -> Vec<QuestionId> {
        if self.has_used_channel || self.floor.presenter.is_none() {
            return Vec::new();
        }
        let is_withdrawn = |id: &QuestionId| {
            (self.student_withdrawal_ids.iter()).any(|other_id| other_id.is_same_question(*id))
        };
        let questions = self.seminar.questions.queue().questions.iter();
        Vec::from_iter(questions.map(|question| question.id).filter(is_withdrawn))
    }
}
