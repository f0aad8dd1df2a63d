//! The questions that a station carries for the students of its classroom.

use lectern_types::{CommandError, LocalTime, QuestionId};

use super::Station;

impl Station {
    /// Asks a student's question for the operator, and returns its ID. Each call makes a new entry.
    pub fn ask_student_question(
        &mut self,
        now: LocalTime,
        text: String,
    ) -> Result<QuestionId, CommandError> {
        let id = self.state.ask_new_question(now, text)?;
        self.propagate_changes(now);
        Ok(id)
    }

    /// Withdraws that question for its student. That sends nothing else, and the presenter cannot undo it.
    pub fn withdraw_student_question(&mut self, now: LocalTime, id: QuestionId) {
        self.state.withdraw_student_question(now, id);
        self.propagate_changes(now);
    }
}
