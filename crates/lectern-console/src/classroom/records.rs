//! The students' questions and votes, which follow the station's state and outlast its restart.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lectern_station::{
    DatedContent, DatedFile, StationHandle, WriteId, WriteStatus, wait_for_write,
};
use lectern_types::{Command, StateView};
use serde::{Deserialize, Serialize};

use super::answers::{BallotBox, Ballots};
use super::questions::{InboxEntry, QuestionInbox};
use super::student::StudentId;
use crate::error::ApiError;

const FILE_NAME: &str = "classroom";
/// The lifetime of a student's cookie, without which a question or a vote is nobody's.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);

#[derive(Serialize, Deserialize)]
struct StoredClassroom {
    questions: Vec<InboxEntry>,
    ballots: Ballots,
}

pub(crate) struct ClassroomRecords {
    pub questions: QuestionInbox,
    pub answers: BallotBox,
    station: StationHandle,
    file: Mutex<DatedFile>,
}

impl ClassroomRecords {
    pub(super) fn open(station: StationHandle) -> Self {
        let records = Self {
            questions: QuestionInbox::default(),
            answers: BallotBox::default(),
            file: Mutex::new(station.open_state_file(FILE_NAME)),
            station,
        };
        records.follow_station();
        records
    }

    /// Brings the records up to date with the station's state, and returns that.
    pub fn follow_station(&self) -> StateView {
        // The lock also keeps an older view from being applied after a newer one.
        let mut file = self.lock_file();
        let content = file.take_content();
        let mut needs_write =
            content.is_some() && !(self.questions.is_empty() && self.answers.is_empty());
        if content
            .is_some_and(|content| !content.is_ok_and(|content| self.restore_content(content)))
        {
            self.station.report_damaged_file(FILE_NAME);
        }
        let view = self.station.get_state_view();
        needs_write |= self.questions.follow_view(&view) | self.answers.follow_view(&view);
        if needs_write {
            self.write_records(&file);
        }
        view
    }

    /// Waits until every change so far survives a power loss, or the disk has failed.
    pub async fn store_changes(&self) {
        let id = self.write_records(&self.lock_file());
        wait_for_write(|| self.lock_file().get_write_status(id) != WriteStatus::Pending).await
    }

    /// Asks a waiting question on air.
    pub async fn send_question(&self, id: u32) -> Result<(), ApiError> {
        self.follow_station();
        self.questions.send_question(&self.station, id)?;
        self.store_with_station().await;
        Ok(())
    }

    /// Removes a question of `student`, from the presenter's queue too if it was sent.
    pub(super) fn withdraw_question(&self, student: StudentId, id: u32) -> Result<(), ApiError> {
        self.follow_station();
        self.questions.withdraw_question(&self.station, student, id)
    }

    /// Sends the sum of the votes as the station's answer.
    pub async fn send_answers(&self) -> Result<(), ApiError> {
        self.follow_station();
        {
            let _file = self.lock_file();
            self.answers.send_votes(|id, counts| {
                self.station
                    .execute_command(Command::AnswerPoll { id, counts })
            })?;
        }
        self.store_with_station().await;
        Ok(())
    }

    /// Like [`Self::store_changes`], for a change that also gave the station a command.
    async fn store_with_station(&self) {
        self.store_changes().await;
        self.station.wait_until_stored().await;
    }

    /// Returns whether `content` is valid.
    fn restore_content(&self, content: Option<DatedContent>) -> bool {
        let Some(content) = content.filter(|content| content.age < MAX_AGE) else {
            return true;
        };
        let Ok(StoredClassroom { questions, ballots }) = serde_json::from_slice(&content.bytes)
        else {
            return false;
        };
        self.questions.restore_entries(questions);
        self.answers.restore_ballots(ballots);
        true
    }

    fn write_records(&self, file: &DatedFile) -> WriteId {
        let stored = StoredClassroom {
            questions: self.questions.clone_entries(),
            ballots: self.answers.clone_ballots(),
        };
        file.write_content(&serde_json::to_vec(&stored).expect("every key is a string"))
    }

    fn lock_file(&self) -> MutexGuard<'_, DatedFile> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
