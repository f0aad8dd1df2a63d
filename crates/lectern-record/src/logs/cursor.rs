//! Reads the records of one log in order, across its gaps.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use lectern_types::LogId;
use lectern_wire::lesson::record::{RECORD_PREFIX_BYTES, Record};
use rangemap::RangeSet;

use super::segments::SegmentFiles;

const READ_BYTES: u64 = 64 << 10;
/// The search for a record after a gap verifies only the checksums of types up to this one.
const MAX_SEARCHED_TYPE: u8 = 15;

/// A record, and the bytes before it that could not be read.
pub(crate) struct Entry {
    pub record: Record,
    /// Empty if the record directly follows the previous one.
    pub gap: Range<u64>,
}

pub(crate) struct Cursor {
    log: LogId,
    /// The next byte to read.
    offset: u64,
    /// The end of the last record. It is below `offset` during the search after a gap.
    record_end: u64,
    buffer: Bytes,
    buffer_offset: u64,
    /// The ranges that were not held when the cursor passed them.
    pub skipped_ranges: RangeSet<u64>,
}

impl Cursor {
    pub(crate) fn new(log: LogId) -> Self {
        Self {
            log,
            offset: 0,
            record_end: 0,
            buffer: Bytes::new(),
            buffer_offset: 0,
            skipped_ranges: RangeSet::new(),
        }
    }

    /// Returns whether `held` has bytes beyond a gap at which the cursor has stopped.
    pub(crate) fn is_at_gap(&self, held: &RangeSet<u64>) -> bool {
        held.last().is_some_and(|last| last.start > self.offset)
    }

    /// Returns the next whole record in `held`. It stops at a gap from `settled_end` on, which may still be filled.
    pub(crate) fn read_entry(
        &mut self,
        files: &mut SegmentFiles,
        held: &RangeSet<u64>,
        settled_end: u64,
    ) -> io::Result<Option<Entry>> {
        loop {
            let held_end = held
                .get(&self.offset)
                .map_or(self.offset, |range| range.end);
            let is_searching = self.offset > self.record_end;
            let length = match self.read_length(files, held_end, is_searching)? {
                Some(length) if length <= held_end - self.offset => length,
                Some(_) if !is_searching || self.offset == held_end => {
                    let later_range = held.overlapping(held_end..u64::MAX).next();
                    match later_range.filter(|_| held_end < settled_end) {
                        Some(range) => self.skip_to(held_end, range.start),
                        None => return Ok(None),
                    }
                    continue;
                }
                _ => {
                    self.offset += 1;
                    continue;
                }
            };
            let bytes = self.read_bytes(files, length, held_end)?;
            // A record whose content a later release defines counts as a gap.
            let Ok((record, _)) = Record::parse(self.log, self.offset, &bytes) else {
                self.offset += 1;
                continue;
            };
            let gap = self.record_end..self.offset;
            self.offset += length;
            self.record_end = self.offset;
            return Ok(Some(Entry { record, gap }));
        }
    }

    /// Moves to the log's `final_length`, and returns the range without records before it.
    pub(crate) fn skip_to_end(&mut self, held: &RangeSet<u64>, final_length: u64) -> Range<u64> {
        let gap = self.record_end..final_length.max(self.record_end);
        self.skipped_ranges.extend(held.gaps(&gap));
        self.offset = self.offset.max(gap.end);
        self.record_end = self.offset;
        gap
    }

    fn skip_to(&mut self, gap_start: u64, gap_end: u64) {
        self.skipped_ranges.insert(gap_start..gap_end);
        self.offset = gap_end;
    }

    /// Returns the least length of a record at `offset`, or `None` if none can start there.
    fn read_length(
        &mut self,
        files: &mut SegmentFiles,
        held_end: u64,
        is_searching: bool,
    ) -> io::Result<Option<u64>> {
        let prefix_length = RECORD_PREFIX_BYTES as u64;
        if held_end - self.offset < prefix_length {
            return Ok(Some(prefix_length));
        }
        let prefix = self.read_bytes(files, prefix_length, held_end)?;
        let length = Record::read_length(&prefix).ok();
        let length = length.filter(|_| !is_searching || prefix[0] <= MAX_SEARCHED_TYPE);
        Ok(length.map(|length| length as u64))
    }

    /// Returns `length` bytes from `offset` on, and reads ahead up to `held_end`.
    fn read_bytes(
        &mut self,
        files: &mut SegmentFiles,
        length: u64,
        held_end: u64,
    ) -> io::Result<Bytes> {
        if self.offset + length > self.buffer_offset + self.buffer.len() as u64 {
            let mut buffer = vec![0; length.max(READ_BYTES).min(held_end - self.offset) as usize];
            files.read_bytes(self.log, self.offset, &mut buffer)?;
            (self.buffer, self.buffer_offset) = (buffer.into(), self.offset);
        }
        let start = (self.offset - self.buffer_offset) as usize;
        Ok(self.buffer.slice(start..start + length as usize))
    }
}
