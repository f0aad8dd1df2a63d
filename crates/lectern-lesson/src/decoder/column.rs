//! The stored equations of one column, and the decision when to examine them.

use std::collections::VecDeque;
use std::sync::Arc;

use lectern_types::Layer;
use lectern_wire::lesson::repair::get_column_count;

use super::matching::find_solvable_part;
use super::solver::Solver;
use super::system::System;
use crate::code::Round;
use crate::logs::Logs;
use crate::{LessonStorage, Symbol};

/// Bounds the matrix at 10 MB and the stored equations at 850 MB. The oldest is replaced.
const MAX_EQUATION_COUNT: usize = 2560;
/// This many consecutive slots of a column are adjacent in storage, so one disk read serves them.
const EXTENT_SLOT_COUNT: u32 = 16;
/// A quick analysis takes this many of the newest equations. It finds a fresh, small gap beside a
/// large one that is far from solvable.
const QUICK_EQUATION_COUNT: usize = 12;
/// An equation with more unknown terms does not cause a quick analysis.
const QUICK_UNKNOWN_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ColumnId {
    pub layer: Layer,
    pub index: u8,
}

impl ColumnId {
    /// Returns the index in storage of this column's equation in `slot`.
    pub fn get_storage_index(self, slot: u16) -> u32 {
        let count_columns = |layers: &[Layer]| -> u32 {
            (layers
                .iter()
                .map(|&layer| u32::from(get_column_count(layer))))
            .sum()
        };
        let column = count_columns(&Layer::ALL[..self.layer as usize]) + u32::from(self.index);
        let extent = u32::from(slot) / EXTENT_SLOT_COUNT * count_columns(&Layer::ALL) + column;
        extent * EXTENT_SLOT_COUNT + u32::from(slot) % EXTENT_SLOT_COUNT
    }
}

/// An equation whose value is in storage.
#[derive(Clone, Debug)]
pub(super) struct StoredEquation {
    pub round: Arc<Round>,
    pub slot: u16,
}

#[derive(Debug)]
pub(super) struct Column {
    id: ColumnId,
    /// The oldest comes first.
    equations: VecDeque<StoredEquation>,
    free_slots: Vec<u16>,
    /// The number of equations that must arrive before all are analyzed again.
    awaited_count: usize,
    /// The value of [`Logs::fill_count`] at the last analysis.
    fill_count: u64,
}

impl Column {
    pub fn new(id: ColumnId) -> Self {
        Self {
            id,
            equations: VecDeque::new(),
            free_slots: Vec::new(),
            awaited_count: 0,
            fill_count: 0,
        }
    }

    pub fn get_equation_count(&self) -> usize {
        self.equations.len()
    }

    pub fn is_full(&self) -> bool {
        self.equations.len() >= MAX_EQUATION_COUNT
    }

    /// Stores an equation with `unknown_count` unknown terms. Returns whether an analysis is due.
    pub fn store_equation<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        round: &Arc<Round>,
        symbol: &Symbol,
        unknown_count: usize,
    ) -> bool {
        if self.is_full() {
            (self.free_slots).extend(self.equations.pop_front().map(|oldest| oldest.slot));
        }
        let slot = (self.free_slots.pop()).unwrap_or(self.equations.len() as u16);
        let result = (logs.storage).write_equation(self.id.get_storage_index(slot), symbol);
        if logs.check_result(result).is_none() {
            self.free_slots.push(slot);
            return self.equations.is_empty();
        }
        logs.statistics.stored_equation_count += 1;
        let round = Arc::clone(round);
        self.equations.push_back(StoredEquation { round, slot });
        self.awaited_count = self.awaited_count.saturating_sub(1);
        self.awaited_count == 0 || unknown_count <= QUICK_UNKNOWN_COUNT
    }

    /// Returns whether a cheap analysis is due because gaps were filled by other means.
    pub fn review_fills(&mut self, fill_count: u64) -> bool {
        self.fill_count != fill_count && self.equations.len() <= QUICK_EQUATION_COUNT
    }

    /// Removes the equations in the ascending `slots`.
    pub fn remove_equations(&mut self, slots: &[u16]) {
        self.equations.retain(|equation| {
            let is_removed = slots.binary_search(&equation.slot).is_ok();
            if is_removed {
                self.free_slots.push(equation.slot);
            }
            !is_removed
        });
    }

    /// Removes the equations without an unknown, and returns a solver if some others are solvable.
    pub fn analyze<S: LessonStorage>(&mut self, logs: &Logs<S>) -> Option<Solver> {
        self.fill_count = logs.fill_count;
        let equation_count = self.equations.len();
        let first_index = match self.awaited_count {
            0 => 0,
            _ => equation_count.saturating_sub(QUICK_EQUATION_COUNT),
        };
        let system = System::collect(logs, self.id, self.equations.range(first_index..));
        self.remove_equations(&system.useless_slots);
        let part = find_solvable_part(&system.terms, system.unknowns.len());
        if first_index == 0 {
            // The limit keeps a solvable subset from waiting for the rest, at a geometric cost.
            self.awaited_count = part.deficit.min(part.connected_equation_count / 4);
        }
        (!part.equations.is_empty()).then(|| Solver::new(logs, self.id, &system, &part))
    }
}
