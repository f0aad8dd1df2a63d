//! What one disk holds of the lesson, and since when. Its bytes must be the speakers'.

use lectern_trace::{Evidence, LogError, Micros, StationEvent, StationLogReader, StoredRange};

use super::logs::{Logs, RecordIndex, describe_log};
use crate::CheckError;
use crate::findings::{Check, Findings};
use crate::time_set::FOREVER;
use crate::truth::{Process, ProcessIndex, Truth};

/// A disk, through the consecutive processes of one station that kept it.
pub struct DiskHistory<'a> {
    pub processes: Vec<&'a Process>,
    /// By [`RecordIndex`], the time from which the record stayed on the disk, or [`FOREVER`].
    held_times: Vec<Micros>,
}

impl<'a> DiskHistory<'a> {
    /// A process's own log gives only the times. The runner's reading of its disk says what it holds.
    pub fn read(
        truth: &'a Truth,
        evidence: &Evidence,
        logs: &Logs,
        users: &[ProcessIndex],
        findings: &mut Findings,
    ) -> Result<Self, CheckError> {
        let mut disk = Self {
            processes: Vec::from_iter(users.iter().map(|&index| &truth.run.processes[index])),
            held_times: vec![FOREVER; logs.records.len()],
        };
        for process in disk.processes.clone() {
            (disk.add_reported_times(truth, evidence, logs, process))
                .map_err(CheckError::in_log(process.id))?;
            let mut held_times = vec![FOREVER; logs.records.len()];
            for stored in truth
                .run
                .stored_lessons
                .get(&process.id)
                .into_iter()
                .flatten()
            {
                if check_range(truth, logs, process, stored, findings) {
                    for index in logs.find_records(stored.log, &stored.range) {
                        held_times[index] = disk.held_times[index].min(process.lifetime.end);
                    }
                }
            }
            disk.held_times = held_times;
        }
        Ok(disk)
    }

    pub fn get_held_time(&self, index: RecordIndex) -> Option<Micros> {
        Some(self.held_times[index]).filter(|&time| time < FOREVER)
    }

    /// Returns the end of the last process.
    pub fn get_end(&self) -> Micros {
        self.processes.last().map_or(0, |last| last.lifetime.end)
    }

    fn add_reported_times(
        &mut self,
        truth: &Truth,
        evidence: &Evidence,
        logs: &Logs,
        process: &Process,
    ) -> Result<(), LogError> {
        let Some(log) = evidence.station_logs.get(&process.id) else {
            return Ok(());
        };
        for record in StationLogReader::new(log.open()?)? {
            let record = record?;
            let StationEvent::LessonRanges(id, ranges) = record.event else {
                continue;
            };
            for held in ranges {
                for time in &mut self.held_times[logs.find_records(id, &held.range)] {
                    *time = (record.time - truth.run.origin - held.age).min(*time);
                }
            }
        }
        Ok(())
    }
}

/// Returns whether `stored` has the bytes that its speaker appended.
fn check_range(
    truth: &Truth,
    logs: &Logs,
    process: &Process,
    stored: &StoredRange,
    findings: &mut Findings,
) -> bool {
    let indices = logs.find_records(stored.log, &stored.range);
    let defect = match logs.hash_records(indices.clone()) {
        Some((offsets, hash)) if offsets == stored.range && stored.hash == Some(hash) => {
            findings.add_checked(Check::LessonIntegrity, indices.len() as u64);
            return true;
        }
        Some((offsets, _)) if offsets == stored.range => {
            "differ from those that its speaker appended"
        }
        None if is_unlogged_tail(truth, logs, stored) => {
            findings.add_excused(Check::LessonIntegrity, 1);
            return false;
        }
        _ => "are not records that a speaker appended",
    };
    let time = process.lifetime.end.min(truth.run.end);
    findings.check_sample(Check::LessonIntegrity, time, false, || {
        let (id, log) = (process.id, describe_log(stored.log));
        format!(
            "{id} stored the bytes {:?} of {log}, which {defect}.",
            stored.range
        )
    });
    false
}

/// SIGKILL can end a real speaker between sending its last records and logging them.
fn is_unlogged_tail(truth: &Truth, logs: &Logs, stored: &StoredRange) -> bool {
    logs.logs.get(&stored.log).is_some_and(|log| {
        !truth.run.info.is_simulated
            && truth.run.processes[log.speaker].lifetime.end < truth.run.end
            && stored.is_last_record
            && stored.range.start >= logs.records[log.records.end - 1].offsets.end
    })
}
