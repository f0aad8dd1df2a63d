//! The students' questions and votes, which follow the station's state and outlast its restart.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, SystemTime};

use lectern_station::{
    DatedContent, DatedFile, RestoreResult, StationHandle, WriteId, WriteStatus, wait_for_write,
};
use lectern_types::{Command, StateView};
use serde::{Deserialize, Serialize};

use super::answers::{BallotBox, Ballots};
use super::questions::{InboxEntry, QuestionInbox};
use super::student::StudentId;
use crate::context::{DurableResponse, DurableResult};

const FILE_NAME: &str = "classroom";
/// The lifetime of a student's cookie, without which a question or a vote is nobody's.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
/// The interval at which the records follow the station while no client reads them.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(200);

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
    /// Whether records have been restored or written, which other content of the file would lack.
    has_records: AtomicBool,
    /// Content that was too old, and its time of writing. A wall clock that was ahead may be corrected.
    expired_content: Mutex<Option<(Vec<u8>, SystemTime)>>,
}

impl ClassroomRecords {
    pub(super) fn open(station: StationHandle) -> Self {
        let records = Self {
            questions: QuestionInbox::default(),
            answers: BallotBox::default(),
            file: Mutex::new(station.open_state_file(FILE_NAME)),
            expired_content: Mutex::default(),
            has_records: AtomicBool::new(false),
            station,
        };
        records.follow_station();
        records
    }

    /// Follows the station until `records` is dropped, so that no reply and no end of a seminar passes unseen.
    pub(super) async fn follow_periodically(records: Weak<Self>) {
        while let Some(records) = records.upgrade() {
            records.follow_station();
            drop(records);
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
    }

    /// Brings the records up to date with the station's state, and returns that.
    pub fn follow_station(&self) -> StateView {
        // The lock also keeps an older view from being applied after a newer one.
        let mut file = self.lock_file();
        let result = file.restore_content(|content| self.restore_content(content));
        let mut needs_write = result.is_some_and(|result| {
            result == RestoreResult::Restored && self.lock_expired_content().is_some()
                || self.has_records.load(Ordering::Relaxed)
        });
        if result == Some(RestoreResult::Restored) {
            self.has_records.store(true, Ordering::Relaxed);
        }
        let expired_content = (self.lock_expired_content())
            .take_if(|(_, write_time)| write_time.elapsed().unwrap_or_default() < MAX_AGE);
        needs_write |= expired_content.is_some_and(|(bytes, _)| self.merge_records(&bytes));
        if result == Some(RestoreResult::Damaged) {
            self.station.report_damaged_file(FILE_NAME);
        }
        let view = self.station.get_state_view();
        if let Some(id) = view.chair.called_id
            && self.station.get_requested_media().is_some()
        {
            self.questions.record_accepted_call(id);
        }
        needs_write |= self.questions.follow_view(&view) | self.answers.follow_view(&view);
        if needs_write {
            self.write_records(&file);
        }
        view
    }

    /// Waits until every change so far survives a power loss, or the disk has failed.
    pub async fn store_changes(&self) -> DurableResponse {
        let id = self.write_records(&self.lock_file());
        let get_status = || self.lock_file().get_write_status(id);
        wait_for_write(|| get_status() != WriteStatus::Pending).await;
        DurableResponse::new(get_status() == WriteStatus::Stored)
    }

    /// Asks a waiting question on air.
    pub async fn send_question(&self, id: u32) -> DurableResult {
        self.follow_station();
        {
            let _file = self.lock_file();
            self.questions.send_question(&self.station, id)?;
        }
        Ok(self.store_with_station().await)
    }

    /// Removes a question of `student`, from the presenter's queue too if it was sent.
    pub(super) async fn withdraw_question(&self, student: StudentId, id: u32) -> DurableResult {
        self.follow_station();
        {
            let _file = self.lock_file();
            self.questions
                .withdraw_question(&self.station, student, id)?;
        }
        Ok(self.store_with_station().await)
    }

    /// Sends the sum of the votes as the station's answer.
    pub async fn send_answers(&self) -> DurableResult {
        self.follow_station();
        {
            let _file = self.lock_file();
            self.answers.send_votes(|id, counts| {
                self.station
                    .execute_command(Command::AnswerPoll { id, counts })
            })?;
        }
        Ok(self.store_with_station().await)
    }

    /// Like [`Self::store_changes`], for a change that also gave the station a command.
    async fn store_with_station(&self) -> DurableResponse {
        let is_station_stored = self.station.wait_until_stored().await;
        DurableResponse::new(self.store_changes().await.is_stored && is_station_stored)
    }

    /// Returns whether `content` is valid.
    fn restore_content(&self, content: DatedContent) -> bool {
        if content.age < MAX_AGE {
            return self.merge_records(&content.bytes);
        }
        let write_time = SystemTime::now().checked_sub(content.age);
        *self.lock_expired_content() =
            Some((content.bytes, write_time.unwrap_or(SystemTime::UNIX_EPOCH)));
        true
    }

    fn merge_records(&self, bytes: &[u8]) -> bool {
        let Ok(StoredClassroom { questions, ballots }) = serde_json::from_slice(bytes) else {
            return false;
        };
        self.questions.restore_entries(questions);
        self.answers.restore_ballots(ballots);
        true
    }

    fn write_records(&self, file: &DatedFile) -> WriteId {
        self.has_records.store(true, Ordering::Relaxed);
        let stored = StoredClassroom {
            questions: self.questions.clone_entries(),
            ballots: self.answers.clone_ballots(),
        };
        file.write_content(&serde_json::to_vec(&stored).expect("every key is a string"))
    }

    fn lock_expired_content(&self) -> MutexGuard<'_, Option<(Vec<u8>, SystemTime)>> {
        (self.expired_content.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_file(&self) -> MutexGuard<'_, DatedFile> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
