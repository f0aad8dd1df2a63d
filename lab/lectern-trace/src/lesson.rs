//! The evidence about the lesson's logs: what speakers appended, when stations held it, and what
//! their disks contain.
//!
//! A record's hash covers its offset, and the hash of a range is the sum of its records' hashes. So
//! one entry proves a whole log, and the checker can compute the expected hash of any range.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use lectern_types::{FrameIndex, LogChunk, LogId, MediaKind};
use lectern_wire::lesson::record::{MAX_RECORD_BYTES, Record, RecordContent};
use serde::{Deserialize, Serialize};

use crate::{Micros, hash_content};

/// The most records that a speaker sends before it logs them.
const SEPARATE_RECORD_COUNT: usize = 4;

/// A record that a speaker appended to one of its own logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendedRecord {
    /// The log.
    pub log: LogId,
    /// Where the record starts.
    pub offset: u64,
    /// The record's length.
    pub byte_count: u32,
    /// The hash of the record and its offset.
    pub hash: u32,
    /// What the record holds.
    pub content: AppendedContent,
}

/// The content of an [`AppendedRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendedContent {
    /// A frame of this stream, with its index and [`hash_content`] of its data.
    Frame(MediaKind, FrameIndex, u32),
    /// A record without media.
    Event,
    /// The bytes are not one valid record of a known type.
    Invalid,
}

impl From<&LogChunk> for AppendedRecord {
    fn from(chunk: &LogChunk) -> Self {
        let record = Record::parse(chunk.log, chunk.offset, &chunk.bytes).ok();
        let record = record.filter(|&(_, length)| length == chunk.bytes.len());
        Self {
            log: chunk.log,
            offset: chunk.offset,
            byte_count: chunk.bytes.len() as u32,
            hash: hash_record(chunk.offset, &chunk.bytes),
            content: match record.map(|(record, _)| record.content) {
                Some(RecordContent::Audio(frame)) => {
                    AppendedContent::Frame(MediaKind::Audio, frame.index, hash_content(&frame.data))
                }
                Some(RecordContent::Picture(frame)) => {
                    AppendedContent::Frame(frame.kind, frame.index, hash_content(&frame.data))
                }
                Some(RecordContent::Unknown(..)) | None => AppendedContent::Invalid,
                Some(_) => AppendedContent::Event,
            },
        }
    }
}

/// Bytes of a log that a station has begun to hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRange {
    /// The offsets.
    pub range: Range<u64>,
    /// The time from when it held the last of them until the entry of the station log.
    pub age: Micros,
}

/// Joins the ranges that became held since the last heartbeat, so a live stream takes one entry.
#[derive(Debug, Default)]
pub(crate) struct PendingRanges(BTreeMap<LogId, BTreeMap<u64, (u64, Micros)>>);

impl PendingRanges {
    pub fn add_range(&mut self, time: Micros, log: LogId, range: Range<u64>) {
        let starts_by_end = self.0.entry(log).or_default();
        let previous = starts_by_end.remove(&range.start);
        let start = previous.map_or(range.start, |(start, _)| start);
        let entry = starts_by_end.entry(range.end).or_insert((start, time));
        *entry = (entry.0.min(start), time);
    }

    pub fn take_ranges(&mut self, now: Micros) -> Vec<(LogId, Vec<HeldRange>)> {
        let build_range = |(end, (start, time)): (u64, (u64, Micros))| HeldRange {
            range: start..end,
            age: now - time,
        };
        let logs = std::mem::take(&mut self.0).into_iter();
        logs.map(|(log, ranges)| (log, ranges.into_iter().map(build_range).collect()))
            .collect()
    }
}

/// Consecutive bytes of a log that the runner read from a station's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRange {
    /// The log.
    pub log: LogId,
    /// The offsets that the disk lists as held.
    pub range: Range<u64>,
    /// The wrapping sum of the records' hashes, unless the bytes are unreadable or no whole records.
    pub hash: Option<u32>,
    /// Whether this is one of the last records before a gap or the end, which are listed separately.
    pub is_last_record: bool,
}

impl StoredRange {
    /// Hashes `range` of `log`. `read_log` returns the bytes of a part of it.
    ///
    /// Each of the last records gets its own entry, because SIGKILL can end a speaker between
    /// sending a record and logging it, and the rest must remain verifiable.
    pub fn read(
        log: LogId,
        range: Range<u64>,
        mut read_log: impl FnMut(Range<u64>) -> io::Result<Vec<u8>>,
    ) -> Vec<Self> {
        let (mut head, mut tail) = ((range.start..range.start, 0u32), VecDeque::new());
        let mut offset = range.start;
        while offset < range.end {
            let part = offset..range.end.min(offset + MAX_RECORD_BYTES as u64);
            let bytes = read_log(part.clone()).unwrap_or_default();
            let mut rest = &bytes[..];
            while let Ok(length) = Record::read_length(rest)
                && let Some(record) = rest.split_off(..length)
            {
                tail.push_back((offset..offset + length as u64, hash_record(offset, record)));
                offset += length as u64;
                if tail.len() > SEPARATE_RECORD_COUNT
                    && let Some((offsets, hash)) = tail.pop_front()
                {
                    head = (range.start..offsets.end, head.1.wrapping_add(hash));
                }
            }
            if offset == part.start {
                break;
            }
        }
        let tail = tail
            .into_iter()
            .map(|(range, hash)| (range, Some(hash), true));
        ([(head.0, Some(head.1), false)].into_iter().chain(tail))
            .chain([(offset..range.end, None, false)])
            .filter(|(range, ..)| !range.is_empty())
            .map(|(range, hash, is_last_record)| Self {
                log,
                range,
                hash,
                is_last_record,
            })
            .collect()
    }
}

fn hash_record(offset: u64, record: &[u8]) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(record).wrapping_mul(2 * offset + 1) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use lectern_types::{ChunkOrigin, GrantId, Layer, Slot, TurnId};
    use lectern_wire::WireTime;
    use lectern_wire::lesson::record::AudioFrame;

    use super::*;

    const LOG: LogId = TurnId {
        grant: GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        },
        epoch: 0,
    }
    .get_log(Layer::Base);

    /// Returns a log that is longer than one read, and the sum of its records' hashes.
    fn build_log() -> (Vec<u8>, u32) {
        let (mut bytes, mut sum) = (Vec::new(), 0u32);
        for index in 0..30 {
            let frame = AudioFrame {
                index: FrameIndex(index),
                rtp_timestamp: 0,
                data: vec![7; 100_000].into(),
            };
            let record = Record {
                capture_time: WireTime(0),
                content: RecordContent::Audio(frame),
            };
            let offset = bytes.len() as u64;
            let chunk = LogChunk {
                log: LOG,
                offset,
                bytes: record.encode(LOG, offset).into(),
                origin: ChunkOrigin::Captured,
            };
            sum = sum.wrapping_add(AppendedRecord::from(&chunk).hash);
            bytes.extend(chunk.bytes);
        }
        (bytes, sum)
    }

    fn hash_range(bytes: &[u8], range: Range<u64>) -> Option<u32> {
        let read_log = |part: Range<u64>| {
            let bytes = bytes.get(part.start as usize..part.end as usize);
            bytes
                .map(Vec::from)
                .ok_or(io::ErrorKind::UnexpectedEof.into())
        };
        let parts = StoredRange::read(LOG, range.clone(), read_log);
        let covered_bytes = parts.iter().map(|part| part.range.end - part.range.start);
        assert_eq!(covered_bytes.sum::<u64>(), range.end - range.start);
        (parts.iter()).try_fold(0u32, |sum, part| Some(sum.wrapping_add(part.hash?)))
    }

    #[test]
    fn stored_range_has_the_sum_of_the_appended_hashes_only_if_it_is_unchanged() {
        let (mut bytes, sum) = build_log();
        let length = bytes.len() as u64;
        assert_eq!(hash_range(&bytes, 0..length), Some(sum));
        assert_eq!(hash_range(&bytes, 0..length - 1), None);
        assert_eq!(hash_range(&bytes, 0..length + 1), None);
        let mut rotated = bytes.clone();
        rotated.rotate_left(bytes.len() / 30);
        assert_ne!(hash_range(&rotated, 0..length), Some(sum));
        bytes[2_000_000] ^= 1;
        assert_ne!(hash_range(&bytes, 0..length), Some(sum));
    }

    #[test]
    fn consecutive_ranges_take_one_entry_with_the_latest_time() {
        let mut pending = PendingRanges::default();
        for (time, range) in [(1, 0..5), (2, 20..30), (3, 5..9), (4, 25..30)] {
            pending.add_range(time, LOG, range);
        }
        let expected = [(0..9, 7), (20..30, 6)].map(|(range, age)| HeldRange { range, age });
        assert_eq!(pending.take_ranges(10), [(LOG, expected.to_vec())]);
        assert_eq!(pending.take_ranges(11), []);
    }
}
