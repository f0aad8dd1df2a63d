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
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A smaller step of the wall clock is ignored.
const MIN_CLOCK_STEP_S: u64 = 5;
/// The time after a reboot within which a host is assumed to have set its wall clock.
const CLOCK_CORRECTION_TIMEOUT: Duration = Duration::from_secs(15 * 60);

pub(crate) struct SeminarFile {
    file: DatedFile,
    pending_write_id: Option<WriteId>,
    /// The newest write that has ended, by success or by failure.
    finished_write_id: WriteId,
    /// The content of the newest write.
    newest_content: Option<Vec<u8>>,
    /// The wall clock less the station's, in seconds.
    wall_clock_offset_s: i64,
    next_clock_check_time: LocalTime,
    /// Content from before a reboot, its Unix time, and until when a step of the wall clock corrects its age.
    rebooted_content: Option<(Vec<u8>, u32, LocalTime)>,
}

impl SeminarFile {
    pub fn open(directory: &StateDirectory, station: &mut Station, now: LocalTime) -> Self {
        let unix_time_s = read_wall_clock() / SECOND;
        station.enable_storage(now, unix_time_s as u32);
        Self {
            file: DatedFile::new(directory.open_file(FILE_NAME)),
            pending_write_id: None,
            finished_write_id: WriteId::default(),
            newest_content: None,
            wall_clock_offset_s: unix_time_s - now.as_micros() / SECOND,
            next_clock_check_time: now,
            rebooted_content: None,
        }
    }

    /// Passes the results of the disk's thread to `station`, and starts its next write.
    pub fn exchange_state(
        &mut self,
        now: LocalTime,
        station: &mut Station,
        diagnosis: &mut Diagnosis,
    ) {
        if now >= self.next_clock_check_time {
            self.follow_wall_clock(now, station, read_wall_clock() / SECOND);
        }
        let restore_state = |old: DatedContent| match old.wall_time_s {
            Some(time_s) => {
                let result = station.restore_state_from_wall_time(now, &old.bytes, time_s);
                self.rebooted_content = Some((old.bytes, time_s, now + CLOCK_CORRECTION_TIMEOUT));
                result.is_ok()
            }
            None => station.restore_state(now, &old.bytes, old.age).is_ok(),
        };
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

    /// Passes a step of the wall clock to `station`, which judges the age of the stored state again.
    fn follow_wall_clock(&mut self, now: LocalTime, station: &mut Station, unix_time_s: i64) {
        self.next_clock_check_time = now + CLOCK_CHECK_INTERVAL;
        self.rebooted_content
            .take_if(|(.., deadline)| *deadline <= now);
        let offset_s = unix_time_s - now.as_micros() / SECOND;
        if offset_s.abs_diff(self.wall_clock_offset_s) < MIN_CLOCK_STEP_S {
            return;
        }
        self.wall_clock_offset_s = offset_s;
        station.set_wall_clock(now, unix_time_s as u32);
        if let Some((content, time_s, _)) = &self.rebooted_content {
            // Damage was reported at the first attempt.
            _ = station.restore_state_from_wall_time(now, content, *time_s);
        }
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
