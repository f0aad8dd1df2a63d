//! Finds whole records with valid checksums among solved bytes, and makes them held.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use lectern_types::{Layer, LogId};
use lectern_wire::ParseError;
use lectern_wire::lesson::record::{MAX_RECORD_BYTES, Record};
use lectern_wire::lesson::repair::get_row_bytes;

use crate::logs::Logs;
use crate::{HeldSource, LessonStorage, RangeSet, SYMBOL_BYTES};

/// One step examines the records that start within this many bytes.
const STEP_BYTES: usize = 1 << 19;
/// A search skips other record types, which makes it 16 times faster.
const MAX_SEARCHED_TYPE: u8 = 15;

/// Consecutive written bytes that are not held.
struct Fragment {
    range: Range<u64>,
    /// Whether a record starts at its start.
    is_start_exact: bool,
    /// Whether a record ends at its end.
    is_end_exact: bool,
}

impl Fragment {
    fn find<S: LessonStorage>(logs: &Logs<S>, log: LogId, offsets: Range<u64>) -> Option<Self> {
        let (state, known) = (logs.get_log(log)?, logs.get_known(log)?);
        let range = known.overlapping(&offsets).find_map(|known_range| {
            let mut gaps = state.held.gaps(known_range);
            gaps.find(|gap| gap.end > offsets.start && gap.start < offsets.end)
        })?;
        Some(Self {
            is_start_exact: range.start == 0 || state.held.contains(&(range.start - 1)),
            is_end_exact: state.held.contains(&range.end)
                || (state.is_final && range.end >= state.length),
            range,
        })
    }

    /// Returns whether the fragment is only some columns of a row, whose others are likely to follow.
    fn is_part_of_row(&self, layer: Layer) -> bool {
        let Range { start, end } = self.range;
        let is_aligned = |offset: u64| offset.is_multiple_of(SYMBOL_BYTES as u64);
        !self.is_start_exact
            && is_aligned(start)
            && is_aligned(end)
            && end - start < get_row_bytes(layer)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Verifier {
    /// The written bytes whose fragments have not been examined since.
    pending: BTreeMap<LogId, RangeSet>,
    /// Parts of rows. Searching them after each column would read a gap 60 times.
    deferred: BTreeMap<LogId, RangeSet>,
    /// Whether bytes were added since the last call of [`Self::resume_deferred`].
    is_progressing: bool,
    /// Whether `pending` has the deferred bytes.
    is_thorough: bool,
    /// Where the search of a long fragment continues.
    search_position: Option<(LogId, u64)>,
}

impl Verifier {
    /// Schedules the verification of the written `range` of `log`.
    pub fn add_range(&mut self, log: LogId, range: Range<u64>) {
        self.pending.entry(log).or_default().insert(range);
        self.is_progressing = true;
        self.is_thorough = false;
    }

    /// Schedules the parts of rows if nothing was solved since the last call.
    pub fn resume_deferred(&mut self) {
        if std::mem::take(&mut self.is_progressing) {
            return;
        }
        for (log, ranges) in std::mem::take(&mut self.deferred) {
            self.pending.entry(log).or_default().extend(ranges);
            self.is_thorough = true;
        }
    }

    /// Examines some pending bytes of `layer`. Returns whether there were any.
    pub fn run_step<S: LessonStorage>(&mut self, logs: &mut Logs<S>, layer: Layer) -> bool {
        let Some(&log) = self.pending.keys().find(|log| log.layer == layer) else {
            return false;
        };
        let mut pending = self.pending.remove(&log).unwrap_or_default();
        let mut examined_bytes = 0;
        while let Some(offsets) = pending.first().cloned()
            && examined_bytes < STEP_BYTES as u64
        {
            examined_bytes += SYMBOL_BYTES as u64 / 4;
            let Some(mut fragment) = Fragment::find(logs, log, offsets.clone()) else {
                pending.remove(offsets);
                continue;
            };
            pending.remove(0..fragment.range.end);
            if !self.is_thorough && fragment.is_part_of_row(layer) {
                self.deferred.entry(log).or_default().insert(fragment.range);
                continue;
            }
            if let Some((_, position)) = (self.search_position)
                .take_if(|(other, position)| *other == log && fragment.range.contains(position))
            {
                fragment.is_start_exact &= position == fragment.range.start;
                fragment.range.start = position;
            }
            let position = examine_fragment(logs, log, &fragment, HeldSource::Repaired);
            examined_bytes += position - fragment.range.start;
            if position < fragment.range.end {
                pending.insert(position..fragment.range.end);
                self.search_position = Some((log, position));
            }
        }
        if !pending.is_empty() {
            self.pending.insert(log, pending);
        }
        true
    }
}

/// Holds the records that the written `range` of `log` completes. It is a part of a live record.
pub(crate) fn verify_live_part<S: LessonStorage>(
    logs: &mut Logs<S>,
    log: LogId,
    range: Range<u64>,
    source: HeldSource,
) {
    if let Some(fragment) = Fragment::find(logs, log, range) {
        examine_fragment(logs, log, &fragment, source);
    }
}

/// Holds the valid records that start in the first [`STEP_BYTES`] of `fragment`, and discards the
/// bytes that must be wrong. Returns the offset of the first byte that it has not examined.
fn examine_fragment<S: LessonStorage>(
    logs: &mut Logs<S>,
    log: LogId,
    fragment: &Fragment,
    source: HeldSource,
) -> u64 {
    let Range { start, end } = fragment.range;
    let mut buffer = vec![0; (end - start).min((STEP_BYTES + MAX_RECORD_BYTES) as u64) as usize];
    if !logs.read(log, start, &mut buffer) {
        logs.discard_range(log, start..start + buffer.len() as u64);
        return start + buffer.len() as u64;
    }
    let buffer = Bytes::from(buffer);
    // The last step takes the whole buffer, so that nothing is read a third time.
    let is_last_step = start + buffer.len() as u64 == end;
    let step_end = if is_last_step {
        buffer.len()
    } else {
        STEP_BYTES
    };
    let verify_at = |index: usize| Record::verify(log, start + index as u64, &buffer[index..]);
    let (mut index, mut is_boundary) = (0, fragment.is_start_exact);
    while index < step_end {
        let offset = start + index as u64;
        match verify_at(index) {
            Ok(length) => {
                logs.hold_record(log, offset, &buffer.slice(index..index + length), source);
                (index, is_boundary) = (index + length, true);
            }
            Err(ParseError::Truncated) if is_boundary && !fragment.is_end_exact => return end,
            Err(_) => {
                let is_record_start =
                    |&index: &usize| buffer[index] <= MAX_SEARCHED_TYPE && verify_at(index).is_ok();
                index = (index + 1..step_end)
                    .find(is_record_start)
                    .unwrap_or(step_end);
                if is_boundary {
                    logs.statistics.rejected_bytes += start + index as u64 - offset;
                    logs.discard_range(log, offset..start + index as u64);
                }
            }
        }
    }
    start + index as u64
}
