//! Separates the terms of stored equations into known bytes and unknowns.

use std::collections::BTreeMap;
use std::ops::Range;

use lectern_types::LogId;

use super::column::{Extents, StoredEquation};
use crate::code::Round;
use crate::logs::Logs;
use crate::{LessonStorage, RangeSet};

/// Bounds the memory of one analysis at about 30 MB. It leaves older equations out.
const MAX_TERM_COUNT: usize = 1 << 20;
/// Bounds the unknowns likewise. A solvable system has at most one for each equation.
const MAX_UNKNOWN_COUNT: usize = 1 << 15;
/// One step collects about this many terms, which takes 1 ms.
const STEP_TERM_COUNT: usize = 8192;

/// The bytes of one symbol that an equation multiplies by one coefficient.
struct Term {
    log: LogId,
    range: Range<u64>,
    /// The part of `range` from its first missing byte to its last, if any is missing. Senders that
    /// cut a symbol differently around a gap of their own thus still share the unknown.
    unknown: Option<Range<u64>>,
    coefficient: u8,
}

/// Passes each term of an equation to `handle_term`. Returns `None` if one is in a removed turn.
fn visit_terms<S: LessonStorage>(
    logs: &Logs<S>,
    round: &Round,
    column: u8,
    mut handle_term: impl FnMut(Term),
) -> Option<()> {
    for selection in round.iter_logs() {
        let mut ranges = selection.iter_ranges(column..column + 1).peekable();
        if ranges.peek().is_none() {
            continue;
        }
        let mut finder = GapFinder {
            known: logs.get_known(selection.log)?,
            last_range: 0..0,
            is_last_known: false,
        };
        ranges.for_each(|range| {
            handle_term(Term {
                log: selection.log,
                unknown: finder.find_missing_extent(&range),
                coefficient: selection.get_coefficient(range.start),
                range,
            });
        });
    }
    Some(())
}

/// Finds the missing part of a symbol. Consecutive terms are mostly in the same known range or gap,
/// so it remembers the last one.
struct GapFinder<'a> {
    known: &'a RangeSet,
    last_range: Range<u64>,
    is_last_known: bool,
}

impl GapFinder<'_> {
    #[inline]
    fn find_missing_extent(&mut self, range: &Range<u64>) -> Option<Range<u64>> {
        if range.start >= self.last_range.start && range.end <= self.last_range.end {
            return (!self.is_last_known).then(|| range.clone());
        }
        // Terms descend, so the remembered gap need not reach past this one.
        let below = self
            .known
            .overlapping(0..range.end)
            .next_back()
            .cloned()
            .unwrap_or(0..0);
        self.is_last_known = below.end >= range.end;
        let end = if self.is_last_known {
            below.start
        } else {
            range.end
        };
        self.last_range = if self.is_last_known {
            below
        } else {
            below.end..range.end
        };
        if range.start >= self.last_range.start {
            return (!self.is_last_known).then(|| range.clone());
        }
        Some(
            self.known
                .get(&range.start)
                .map_or(range.start, |known| known.end)..end,
        )
    }
}

/// Returns the number and the extents of an equation's unknown terms, or `None` if it is useless.
pub(super) fn find_unknown_terms<S: LessonStorage>(
    logs: &Logs<S>,
    round: &Round,
    column: u8,
) -> Option<(usize, Extents)> {
    let (mut count, mut extents) = (0, Extents::default());
    visit_terms(logs, round, column, |term| {
        if let Some(range) = term.unknown {
            count += 1;
            extents.include(term.log, &range);
        }
    })?;
    (count > 0).then_some((count, extents))
}

/// Bytes of one symbol in one of [`System::logs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Piece {
    log_index: u32,
    offset: u64,
    length: u16,
}

/// An equation with at least one unknown.
#[derive(Debug, Default)]
pub(super) struct SparseEquation {
    pub slot: u16,
    /// The coefficient of each of the equation's entries in [`System::unknown_indices`].
    pub coefficients: Vec<u8>,
    pub known_terms: Vec<(Piece, u8)>,
}

/// Equations of one column, as a bipartite graph with their unknowns.
#[derive(Debug, Default)]
pub(super) struct System {
    /// The newest comes first.
    pub equations: Vec<SparseEquation>,
    /// For each equation, its indices in `unknowns`.
    pub unknown_indices: Vec<Vec<u32>>,
    pub unknowns: Vec<Piece>,
    /// The slots of the equations that have no unknown, or a term in a removed turn.
    pub useless_slots: Vec<u16>,
    logs: Vec<LogId>,
    indices_by_piece: BTreeMap<Piece, u32>,
    term_count: usize,
}

impl System {
    /// Moves some of the last `equations`, which are in `column`, into the system.
    pub fn collect_equations<S: LessonStorage>(
        &mut self,
        logs: &Logs<S>,
        column: u8,
        equations: &mut Vec<StoredEquation>,
    ) {
        let step_end = self.term_count + STEP_TERM_COUNT;
        while self.term_count < step_end
            && let Some(equation) = equations.pop()
        {
            self.add_equation(logs, column, &equation);
        }
        if self.term_count > MAX_TERM_COUNT || self.unknowns.len() > MAX_UNKNOWN_COUNT {
            equations.clear();
        }
    }

    /// Returns the log and the offsets of `piece`.
    pub fn locate(&self, piece: Piece) -> (LogId, Range<u64>) {
        let log = self.logs[piece.log_index as usize];
        (log, piece.offset..piece.offset + u64::from(piece.length))
    }

    fn add_equation<S: LessonStorage>(
        &mut self,
        logs: &Logs<S>,
        column: u8,
        stored: &StoredEquation,
    ) {
        let mut indices = Vec::with_capacity(16);
        let mut equation = SparseEquation {
            slot: stored.slot,
            coefficients: Vec::with_capacity(16),
            known_terms: Vec::with_capacity(64),
        };
        let result = visit_terms(logs, &stored.round, column, |term| {
            self.term_count += 1;
            let Range { start, end } = term.range;
            let unknown = term.unknown.unwrap_or(end..end);
            for range in [start..unknown.start, unknown.end..end] {
                let piece = self.create_piece(term.log, &range);
                (equation.known_terms).extend(piece.map(|piece| (piece, term.coefficient)));
            }
            if let Some(piece) = self.create_piece(term.log, &unknown) {
                let add_unknown = || {
                    self.unknowns.push(piece);
                    self.unknowns.len() as u32 - 1
                };
                indices.push(
                    *self
                        .indices_by_piece
                        .entry(piece)
                        .or_insert_with(add_unknown),
                );
                equation.coefficients.push(term.coefficient);
            }
        });
        if result.is_none() || indices.is_empty() {
            self.useless_slots.push(stored.slot);
        } else {
            self.equations.push(equation);
            self.unknown_indices.push(indices);
        }
    }

    /// Returns `None` if `range` is empty.
    #[inline]
    fn create_piece(&mut self, log: LogId, range: &Range<u64>) -> Option<Piece> {
        if range.is_empty() {
            return None;
        }
        let log_index = self.logs.iter().position(|&other| other == log);
        let log_index = log_index.unwrap_or_else(|| {
            self.logs.push(log);
            self.logs.len() - 1
        });
        Some(Piece {
            log_index: log_index as u32,
            offset: range.start,
            length: (range.end - range.start) as u16,
        })
    }
}
