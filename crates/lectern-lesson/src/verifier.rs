//! Finds whole records with valid checksums among solved bytes, and makes them held.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lectern_types::{Layer, LocalTime, LogId};
use lectern_wire::ParseError;
use lectern_wire::lesson::record::{MAX_RECORD_BYTES, Record};
use lectern_wire::lesson::repair::get_row_bytes;

use crate::logs::Logs;
use crate::{HeldSource, LessonStorage, RangeSet, SYMBOL_BYTES};

/// One step ends once it has examined this many bytes.
const STEP_BYTES: usize = 1 << 18;
const BUFFER_BYTES: usize = STEP_BYTES + MAX_RECORD_BYTES;
/// The parts of a live record arrive within this time, as do the solutions of neighboring columns.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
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
        let (known_range, gap) = known.overlapping(&offsets).find_map(|known_range| {
            let common = known_range.start.max(offsets.start)..known_range.end.min(offsets.end);
            Some((known_range, state.held.gaps(&common).next()?))
        })?;
        let held_before = state
            .held
            .overlapping(known_range.start..gap.end)
            .next_back();
        let held_after = state.held.overlapping(gap.start..known_range.end).next();
        let range = held_before.map_or(known_range.start, |held| held.end)
            ..held_after.map_or(known_range.end, |held| held.start);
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
        !self.is_start_exact
            && is_aligned(start)
            && is_aligned(end)
            && end - start < get_row_bytes(layer)
    }
}

fn is_aligned(offset: u64) -> bool {
    offset.is_multiple_of(SYMBOL_BYTES as u64)
}

#[derive(Debug, Default)]
pub(crate) struct Verifier {
    /// The written bytes whose fragments have not been examined since.
    pending: BTreeMap<LogId, RangeSet>,
    /// The log, start and end of each fragment at the last review.
    reviewed: BTreeSet<(LogId, u64, u64)>,
    review_time: Option<LocalTime>,
    /// The rejected bytes at the last review.
    rejected_bytes: u64,
    /// Whether bytes were added since the last review.
    is_progressing: bool,
    /// Whether parts of rows are searched too. Doing so after each column would read a gap 60 times.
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

    /// Ensures that no byte stays written but unverified by chance, where it could be wrong and spoil
    /// other solutions.
    pub fn review_fragments<S: LessonStorage>(&mut self, now: LocalTime, logs: &mut Logs<S>) {
        if self
            .review_time
            .is_some_and(|time| now - time < REVIEW_INTERVAL)
        {
            return;
        }
        self.review_time = Some(now);
        let rejected_bytes = logs.statistics.rejected_bytes;
        let is_examined = self.pending.is_empty();
        let has_failed = is_examined
            && std::mem::replace(&mut self.rejected_bytes, rejected_bytes) != rejected_bytes;
        if std::mem::take(&mut self.is_progressing) && !has_failed {
            return;
        }
        let previous = std::mem::take(&mut self.reviewed);
        for log in logs.iter_unverified_logs().collect::<Vec<_>>() {
            let mut offset = 0;
            while let Some(fragment) = Fragment::find(logs, log, offset..u64::MAX) {
                let key = (log, fragment.range.start, fragment.range.end);
                let is_unchanged = is_examined && previous.contains(&key);
                offset = fragment.range.end;
                // A sender's span starts inside a symbol only with a record, which would be held now.
                let is_suspect = is_unchanged && !fragment.is_start_exact && !is_aligned(key.1);
                if has_failed || is_suspect {
                    logs.discard_range(log, fragment.range);
                    continue;
                }
                if !is_unchanged || fragment.is_start_exact && fragment.is_end_exact {
                    self.pending.entry(log).or_default().insert(fragment.range);
                }
                self.reviewed.insert(key);
            }
        }
        self.is_thorough = true;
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
                continue;
            }
            if let Some((_, position)) = (self.search_position)
                .take_if(|(other, position)| *other == log && fragment.range.contains(position))
            {
                fragment.is_start_exact &= position == fragment.range.start;
                fragment.range.start = position;
            }
            let position = examine_written(logs, log, &fragment, HeldSource::Repaired);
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

/// Holds the records that the written `range` of `log` completes. It came with the live stream.
pub(crate) fn verify_live_parts<S: LessonStorage>(
    logs: &mut Logs<S>,
    log: LogId,
    mut range: Range<u64>,
    source: HeldSource,
) {
    while let Some(fragment) = Fragment::find(logs, log, range.clone()) {
        examine_written(logs, log, &fragment, source);
        range.start = fragment.range.end.min(range.end);
    }
}

/// Discards the damaged ones among the first held records of `log` from the record at `offset` on.
/// Returns the offsets that it has checked, or `None` if nothing more is held.
pub(crate) fn verify_held_records<S: LessonStorage>(
    logs: &mut Logs<S>,
    log: LogId,
    offset: u64,
) -> Option<Range<u64>> {
    let held = logs
        .get_log(log)?
        .held
        .overlapping(offset..u64::MAX)
        .next()?;
    let fragment = Fragment {
        range: held.start.max(offset)..held.end,
        is_start_exact: true,
        is_end_exact: true,
    };
    let rejected_bytes = logs.statistics.rejected_bytes;
    // An error may be transient, and these bytes may be the only copy, so they stay.
    let end = examine_fragment(logs, log, &fragment, None).unwrap_or(fragment.range.end);
    // After damage `end` may be inside a record, so the next call starts at the same offset.
    let start = fragment.range.start;
    Some(
        start..if logs.statistics.rejected_bytes == rejected_bytes {
            end
        } else {
            start
        },
    )
}

/// Like [`examine_fragment`] for bytes that are not held, which are dropped if they cannot be read.
fn examine_written<S: LessonStorage>(
    logs: &mut Logs<S>,
    log: LogId,
    fragment: &Fragment,
    source: HeldSource,
) -> u64 {
    examine_fragment(logs, log, fragment, Some(source)).unwrap_or_else(|| {
        let end = (fragment.range.end).min(fragment.range.start + BUFFER_BYTES as u64);
        logs.discard_range(log, fragment.range.start..end);
        end
    })
}

/// Verifies the records at the start of `fragment`, holds them if they have a `source`, and discards
/// the bytes that must be wrong. Returns the offset at which to continue, or `None` if the read failed.
fn examine_fragment<S: LessonStorage>(
    logs: &mut Logs<S>,
    log: LogId,
    fragment: &Fragment,
    source: Option<HeldSource>,
) -> Option<u64> {
    let Range { start, end } = fragment.range;
    let mut buffer = vec![0; (end - start).min(BUFFER_BYTES as u64) as usize];
    logs.read(log, start, &mut buffer).then_some(())?;
    let buffer = Bytes::from(buffer);
    // Every record that starts before this index ends in the buffer, or after the fragment.
    let search_end = match start + buffer.len() as u64 == end {
        true => buffer.len(),
        false => BUFFER_BYTES - MAX_RECORD_BYTES,
    };
    let verify_at = |index: usize| Record::verify(log, start + index as u64, &buffer[index..]);
    let (mut index, mut is_boundary) = (0, fragment.is_start_exact);
    while index < buffer.len() {
        let offset = start + index as u64;
        match verify_at(index) {
            Ok(length) => {
                if let Some(source) = source {
                    logs.hold_record(log, offset, &buffer.slice(index..index + length), source);
                }
                (index, is_boundary) = (index + length, true);
            }
            Err(_) if index >= search_end => break,
            Err(ParseError::Truncated) if is_boundary && !fragment.is_end_exact => {
                return Some(end);
            }
            Err(_) => {
                let is_record_start =
                    |&index: &usize| buffer[index] <= MAX_SEARCHED_TYPE && verify_at(index).is_ok();
                index = (index + 1..search_end)
                    .find(is_record_start)
                    .unwrap_or(search_end);
                if is_boundary {
                    logs.statistics.rejected_bytes += start + index as u64 - offset;
                    logs.discard_range(log, offset..start + index as u64);
                }
                if index == search_end {
                    break;
                }
            }
        }
    }
    Some(start + index as u64)
}
