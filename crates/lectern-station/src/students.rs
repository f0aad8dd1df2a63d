//! The commands that a classroom gives for its students.

use lectern_types::QuestionId;

use crate::{StationError, StationHandle};

impl StationHandle {
    /// Asks a student's question on air, and returns its ID.
    pub fn ask_student_question(&self, text: String) -> Result<QuestionId, StationError> {
        self.0.access_driver(|driver| {
            driver.check_can_transmit()?;
            Ok((driver.station).ask_student_question(driver.clock.read_time(), text)?)
        })
    }

    /// Withdraws that question for its student.
    pub fn withdraw_student_question(&self, id: QuestionId) -> Result<(), StationError> {
        self.0.access_driver(|driver| {
            driver.check_can_transmit()?;
            (driver.station).withdraw_student_question(driver.clock.read_time(), id);
            Ok(())
        })
    }
}
