//! Keeps the protocol's polls, questions and description in the state directory.

use std::time::Duration;

use lectern_proto::Station;
use lectern_types::LocalTime;

use crate::ProblemKind;
use crate::clock::{SECOND, read_wall_clock};
use crate::diagnosis::Diagnosis;
use crate::disk::{DatedContent, DatedFile, RestoreResult, StateDirectory, WriteId, WriteStatus};

const FILE_NAME: &str = "seminar";
/// Damage is found at the start, when nobody may be looking at the console yet.
const DAMAGE_PROBLEM_LIFETIME: Duration = Duration::from_secs(15 * 60);

pub(crate) struct SeminarFile {
    file: DatedFile,
    pending_write_id: Option<WriteId>,
    /// The newest write that has ended, by success or by failure.
    finished_write_id: WriteId,
    /// The content of the newest write.
    newest_content: Option<Vec<u8>>,
}

impl SeminarFile {
    pub fn open(directory: &StateDirectory, station: &mut Station, now: LocalTime) -> Self {
        station.enable_storage(now, (read_wall_clock() / SECOND) as u32);
        Self {
            file: DatedFile::new(directory.open_file(FILE_NAME)),
            pending_write_id: None,
            finished_write_id: WriteId::default(),
            newest_content: None,
        }
    }

    /// Passes the results of the disk's thread to `station`, and starts its next write.
    pub fn exchange_state(
        &mut self,
        now: LocalTime,
        station: &mut Station,
        diagnosis: &mut Diagnosis,
    ) {
        let restore_state =
            |old: DatedContent| station.restore_state(now, &old.bytes, old.age).is_ok();
        if let Some(result) = self.file.restore_content(restore_state) {
            if result == RestoreResult::Damaged {
                diagnosis.report_damaged_file(now, FILE_NAME);
            }
            if result == RestoreResult::Restored {
                // The station writes the merged state by itself, instead of the pending write.
                if let Some(id) = self.pending_write_id.take() {
                    self.finish_write(now, station, id);
                }
            } else if let Some(content) = &self.newest_content {
                self.file.write_content(content);
            }
        }
        loop {
            let has_ended =
                |id: &mut WriteId| self.file.get_write_status(*id) != WriteStatus::Pending;
            if let Some(id) = self.pending_write_id.take_if(has_ended) {
                self.finish_write(now, station, id);
            }
            let Some(content) = station.poll_write(now) else {
                return;
            };
            self.pending_write_id = Some(self.file.write_content(&content));
            self.newest_content = Some(content);
        }
    }

    /// Returns the status of the write of the state that the station shows.
    pub fn get_write_status(&self) -> WriteStatus {
        self.file.get_write_status(self.finished_write_id)
    }

    fn finish_write(&mut self, now: LocalTime, station: &mut Station, id: WriteId) {
        self.finished_write_id = id;
        station.finish_write(now);
    }
}

impl Diagnosis {
    /// Lists the problem that the file `name` of the state directory was damaged and is ignored.
    pub fn report_damaged_file(&mut self, now: LocalTime, name: &str) {
        let message = format!(
            "this station's file {name:?} in --state-directory was damaged, so the station started \
             without the answers and questions in it. It is kept as \"{name}.damaged-*\"; check the disk"
        );
        self.report_problem(
            now + DAMAGE_PROBLEM_LIFETIME,
            ProblemKind::DamagedState,
            message,
        );
    }
}
