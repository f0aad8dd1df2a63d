//! The records that speakers appended. Each must be something that its user had on air.

use std::collections::BTreeMap;
use std::ops::Range;

use lectern_trace::{AppendedContent, AppendedRecord, CommandSummary, MILLISECOND, Micros};
use lectern_types::{FrameIndex, Layer, LogId, MediaKind};

use super::content::find_due_end;
use crate::findings::{Check, Findings};
use crate::time_set::{FOREVER, TimeSet};
use crate::truth::{GrantIndex, Process, ProcessIndex, Truth};

/// How long before its user's request the first sample of an audio frame may be: a device's period.
const AUDIO_LEAD_LIMIT: Micros = 50 * MILLISECOND;

/// The index of a record in [`Logs::records`].
pub type RecordIndex = usize;

/// One record of a log.
#[derive(Debug)]
pub struct Record {
    /// When its speaker appended it.
    pub time: Micros,
    pub offsets: Range<u64>,
    /// The wrapping sum of the hashes of the records before it in [`Logs::records`], and with it.
    hash_sums: (u32, u32),
}

/// One log of a speaker.
#[derive(Debug)]
pub struct Log {
    pub layer: Layer,
    pub speaker: ProcessIndex,
    pub records: Range<RecordIndex>,
    /// The time from which its records need not arrive.
    pub due_end: Micros,
}

/// Every log of a run.
#[derive(Debug, Default)]
pub struct Logs {
    pub logs: BTreeMap<LogId, Log>,
    /// The records of each log are consecutive and in order.
    pub records: Vec<Record>,
    pub frame_records: BTreeMap<(GrantIndex, MediaKind, u32), RecordIndex>,
}

impl Logs {
    pub fn new(truth: &Truth, findings: &mut Findings) -> Self {
        let mut logs = Self::default();
        for (speaker, sender) in truth.senders.iter().enumerate() {
            let process = &truth.run.processes[speaker];
            let on_air_times = MediaKind::ALL.map(|kind| find_permitted_times(process, kind));
            let due_end = find_due_end(truth, process);
            let mut records = Vec::from_iter(&sender.appended_records);
            records.sort_by_key(|(_, record)| record.log);
            for &(time, record) in records {
                let result =
                    (logs.add_record((speaker, due_end), time, &record)).and_then(|index| {
                        logs.match_frame(truth, (speaker, &on_air_times), &record, index)
                    });
                findings.check_sample(Check::LessonIntegrity, time, result.is_ok(), || {
                    format!(
                        "{} appended {:?} at offset {} of {}, but {}.",
                        process.id,
                        record.content,
                        record.offset,
                        describe_log(record.log),
                        result.unwrap_err()
                    )
                });
            }
        }
        logs
    }

    /// Returns the records that lie wholly inside `offsets` of the log `id`.
    pub fn find_records(&self, id: LogId, offsets: &Range<u64>) -> Range<RecordIndex> {
        let indices = self.logs.get(&id).map_or(0..0, |log| log.records.clone());
        let records = &self.records[indices.clone()];
        let start = records.partition_point(|record| record.offsets.start < offsets.start);
        let end = records.partition_point(|record| record.offsets.end <= offsets.end);
        indices.start + start..indices.start + end.max(start)
    }

    /// Returns the offsets and the hash of the consecutive records `indices`, if there are any.
    pub fn hash_records(&self, indices: Range<RecordIndex>) -> Option<(Range<u64>, u32)> {
        let records = &self.records[indices];
        let (first, last) = (records.first()?, records.last()?);
        let hash = last.hash_sums.1.wrapping_sub(first.hash_sums.0);
        Some((first.offsets.start..last.offsets.end, hash))
    }

    fn add_record(
        &mut self,
        (speaker, due_end): (ProcessIndex, Micros),
        time: Micros,
        record: &AppendedRecord,
    ) -> Result<RecordIndex, &'static str> {
        let index = self.records.len();
        let log = self.logs.entry(record.log).or_insert(Log {
            layer: record.log.layer,
            speaker,
            records: index..index,
            due_end,
        });
        if log.speaker != speaker {
            return Err("another process had written that log");
        }
        let previous = self.records[log.records.clone()].last();
        let end_offset = previous.map_or(0, |previous| previous.offsets.end);
        if record.offset < end_offset {
            return Err("that offset had been used");
        }
        let sum = previous.map_or(0, |previous| previous.hash_sums.1);
        log.records.end += 1;
        self.records.push(Record {
            time,
            offsets: record.offset..record.offset + u64::from(record.byte_count),
            hash_sums: (sum, sum.wrapping_add(record.hash)),
        });
        (record.offset == end_offset)
            .then_some(index)
            .ok_or("the log ended before that offset")
    }

    /// Compares a record with the frame that the speaker's input delivered.
    fn match_frame(
        &mut self,
        truth: &Truth,
        (speaker, on_air_times): (ProcessIndex, &[TimeSet; MediaKind::ALL.len()]),
        record: &AppendedRecord,
        record_index: RecordIndex,
    ) -> Result<(), &'static str> {
        let grant_index = (truth.find_grants(record.log.turn.grant))
            .find(|&index| truth.grants[index].holder == speaker)
            .ok_or("it never held that grant")?;
        let (kind, FrameIndex(index), hash) = match record.content {
            AppendedContent::Frame(kind, index, hash) => (kind, index, hash),
            AppendedContent::Event => return Ok(()),
            AppendedContent::Invalid => return Err("that is no valid record"),
        };
        let frame = (truth.grants[grant_index].sources[kind as usize])
            .find_frame(FrameIndex(index))
            .ok_or("no input delivered that frame, and no page turn showed it")?;
        if frame.hash != hash {
            return Err("its input delivered other content");
        }
        let span = (on_air_times[kind as usize].find_span(frame.input_time))
            .ok_or("its user had muted that source or released the slot")?;
        if kind == MediaKind::Audio && frame.capture_time < span.start - AUDIO_LEAD_LIMIT {
            return Err("it was captured before its user asked to be heard");
        }
        (self.frame_records).insert((grant_index, kind, index), record_index);
        Ok(())
    }
}

/// Returns the instants from the submission of each request for `kind` until the response to the
/// command that ends it. The end of the run ends none.
fn find_permitted_times(process: &Process, kind: MediaKind) -> TimeSet {
    let (mut times, mut start) = (TimeSet::default(), None);
    for entry in &process.commands {
        match entry.command {
            CommandSummary::RequestFloor(media) if media.contains(kind) => {
                start.get_or_insert(entry.submit_time);
            }
            CommandSummary::RequestFloor(_) | CommandSummary::ReleaseFloor => {
                times.push_span(start.take().unwrap_or(FOREVER)..entry.response_time + 1, 0)
            }
            _ => {}
        }
    }
    times.push_span(start.unwrap_or(FOREVER)..FOREVER, 0);
    times
}

pub fn describe_log(id: LogId) -> String {
    format!("the {} log of turn {}", id.layer.as_str(), id.turn)
}
