//! Keeps the protocol's polls, questions and description in the state directory.

use std::time::Duration;

use lectern_proto::Station;
use lectern_types::LocalTime;

use crate::ProblemKind;
use crate::clock::{SECOND, read_wall_clock};
use crate::diagnosis::Diagnosis;
use crate::disk::{DatedFile, StateDirectory, WriteId, WriteStatus};

const FILE_NAME: &str = "seminar";
/// Damage is found at the start, when nobody may be looking at the console yet.
const DAMAGE_PROBLEM_LIFETIME: Duration = Duration::from_secs(15 * 60);

pub(super) struct SeminarFile {
    file: DatedFile,
    pending_write_id: Option<WriteId>,
    /// Whether the old content has been read. No write is stored before that.
    is_read: bool,
    /// The newest content from before that.
    deferred_content: Option<Vec<u8>>,
}

impl SeminarFile {
    pub fn open(directory: &StateDirectory, station: &mut Station, now: LocalTime) -> Self {
        station.enable_storage(now, (read_wall_clock() / SECOND) as u32);
        Self {
            file: DatedFile::new(directory.open_file(FILE_NAME)),
            pending_write_id: None,
            is_read: false,
            deferred_content: None,
        }
    }

    /// Passes the results of the disk's thread to `station`, and starts its next write.
    pub fn exchange_state(
        &mut self,
        now: LocalTime,
        station: &mut Station,
        diagnosis: &mut Diagnosis,
    ) {
        if let Some(content) = self.file.take_content() {
            self.is_read = true;
            let result = content.and_then(|content| {
                let content = content.map(|old| station.restore_state(now, &old.bytes, old.age));
                content.transpose()
            });
            if result.is_err() {
                diagnosis.report_damaged_file(now, FILE_NAME);
            }
            // After a merge, the station writes the result by itself.
            if let Some(content) = self.deferred_content.take()
                && result != Ok(Some(()))
            {
                self.file.write_content(&content);
            }
        }
        loop {
            let has_ended =
                |id: &mut WriteId| self.file.get_write_status(*id) != WriteStatus::Pending;
            if self.pending_write_id.take_if(has_ended).is_some() {
                station.finish_write(now);
            }
            let Some(content) = station.poll_write(now) else {
                return;
            };
            self.pending_write_id = Some(self.file.write_content(&content));
            self.deferred_content = (!self.is_read).then_some(content);
        }
    }
}

impl Diagnosis {
    /// Lists the problem that the file `name` of the state directory was damaged and is ignored.
    pub fn report_damaged_file(&mut self, now: LocalTime, name: &str) {
        let message = format!(
            "this station's file {name:?} in --state-directory was damaged, so the station started \
             without the answers and questions in it; check the disk"
        );
        self.report_problem(
            now + DAMAGE_PROBLEM_LIFETIME,
            ProblemKind::DamagedState,
            message,
        );
    }
}
