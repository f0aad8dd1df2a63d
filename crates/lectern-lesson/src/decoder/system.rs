//! Separates the terms of stored equations into known bytes and unknowns.

use std::collections::BTreeMap;
use std::ops::Range;

use lectern_types::LogId;

use super::column::{ColumnId, StoredEquation};
use crate::code::Round;
use crate::logs::Logs;
use crate::{LessonStorage, RangeSet};

/// Bounds the memory and the time of one analysis. Honest windows stay below a quarter of it.
const MAX_TERM_COUNT: usize = 1 << 19;

/// The bytes of one symbol that an equation multiplies by one coefficient.
pub(super) struct Term {
    pub log: LogId,
    pub range: Range<u64>,
    /// The part of `range` from its first missing byte to its last, if any is missing. Senders that
    /// cut a symbol differently around a gap of their own thus still share the unknown.
    pub unknown: Option<Range<u64>>,
    pub coefficient: u8,
}

/// Passes each term of an equation to `handle_term`. Returns `None` if one is in a removed turn.
pub(super) fn visit_terms<S: LessonStorage>(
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
        let known = logs.get_known(selection.log)?;
        ranges.for_each(|range| {
            handle_term(Term {
                log: selection.log,
                unknown: find_missing_extent(known, &range),
                coefficient: selection.get_coefficient(range.start),
                range,
            });
        });
    }
    Some(())
}

fn find_missing_extent(known: &RangeSet, range: &Range<u64>) -> Option<Range<u64>> {
    let start = known.get(&range.start).map_or(range.start, |set| set.end);
    (start < range.end)
        .then(|| start..(known.get(&(range.end - 1))).map_or(range.end, |set| set.start))
}

/// Returns the number of an equation's unknown terms, or `None` if it cannot be used.
pub(super) fn count_unknown_terms<S: LessonStorage>(
    logs: &Logs<S>,
    round: &Round,
    column: u8,
) -> Option<usize> {
    let mut count = 0;
    visit_terms(logs, round, column, |term| {
        count += usize::from(term.unknown.is_some());
    })?;
    Some(count)
}

/// Equations of one column, as a bipartite graph with their unknowns.
#[derive(Default)]
pub(super) struct System {
    /// The equations that have unknown terms, the newest first.
    pub equations: Vec<StoredEquation>,
    /// For each of them, the indices of its unknowns.
    pub terms: Vec<Vec<u32>>,
    /// The index of each unknown, by its start, end and log.
    pub unknowns: BTreeMap<(u64, u64, LogId), u32>,
    /// The ascending slots of the other equations.
    pub useless_slots: Vec<u16>,
}

impl System {
    /// Builds the graph of `equations`, of which the oldest comes first.
    pub fn collect<'a, S: LessonStorage>(
        logs: &Logs<S>,
        column: ColumnId,
        equations: impl DoubleEndedIterator<Item = &'a StoredEquation>,
    ) -> Self {
        let mut system = Self::default();
        let mut term_count = 0;
        for equation in equations.rev() {
            let mut indices = Vec::new();
            let result = visit_terms(logs, &equation.round, column.index, |term| {
                term_count += 1;
                if let Some(range) = term.unknown {
                    let next_index = system.unknowns.len() as u32;
                    let entry = system.unknowns.entry((range.start, range.end, term.log));
                    indices.push(*entry.or_insert(next_index));
                }
            });
            if result.is_none() || indices.is_empty() {
                system.useless_slots.push(equation.slot);
            } else {
                system.equations.push(equation.clone());
                system.terms.push(indices);
            }
            if term_count > MAX_TERM_COUNT {
                break;
            }
        }
        system.useless_slots.sort_unstable();
        system
    }
}
