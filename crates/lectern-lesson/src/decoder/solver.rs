//! Solves one column's equations by Gaussian elimination, in steps of bounded cost.

use std::ops::Range;

use lectern_types::LogId;
use rlnc_simdx::Gf8;
use rlnc_simdx::kernel::{axpy, scale_inplace};

use super::column::ColumnId;
use super::matching::SolvablePart;
use super::system::{System, visit_terms};
use crate::code::get_symbol_positions;
use crate::logs::Logs;
use crate::verifier::Verifier;
use crate::{LessonStorage, SYMBOL_BYTES};

/// The cost of one step, in multiply-adds of a row. It takes 1 to 3 ms.
const STEP_COST: usize = 32_768;
/// The cost of one storage operation, so a step has at most 64.
const STORAGE_COST: usize = 512;
/// Rows are padded to whole cache lines, for which the kernels have no scalar tail.
const ALIGNMENT_BYTES: usize = 64;

/// Known bytes that must be subtracted from the value of a row.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct KnownTerm {
    log_index: u32,
    offset: u64,
    length: u16,
    row: u16,
    coefficient: u8,
}

#[derive(Debug)]
struct Row {
    slot: u16,
    /// One coefficient for each unknown, padding, and the value.
    bytes: Vec<u8>,
    /// Whether a read for this equation failed, so that it must be left out.
    is_unreadable: bool,
    /// The unknown whose coefficient is 1, and before which all are 0.
    pivot: usize,
}

/// The next piece of work, with its index.
#[derive(Clone, Copy, Debug)]
enum Phase {
    ReadValue(usize),
    SubtractKnown(usize),
    Eliminate(usize),
    /// The rows below this index are still to be substituted.
    Substitute(usize),
    Write(usize),
}

#[derive(Debug)]
pub(super) struct Solver {
    column: ColumnId,
    unknowns: Vec<(LogId, Range<u64>)>,
    logs: Vec<LogId>,
    /// Sorted, so that each symbol is read once, in the order of its log.
    known_terms: Vec<KnownTerm>,
    rows: Vec<Row>,
    /// The index of the value in a row.
    value_start: usize,
    /// The number of first rows that have a pivot.
    rank: usize,
    phase: Phase,
    /// The slots of the equations that will have no further use.
    spent_slots: Vec<u16>,
    /// The slots of the equations that have no further use if every unknown is solved.
    redundant_slots: Vec<u16>,
}

impl Solver {
    /// Prepares to solve `part` of `system`, which was collected from the present state of `logs`.
    pub fn new<S: LessonStorage>(
        logs: &Logs<S>,
        column: ColumnId,
        system: &System,
        part: &SolvablePart,
    ) -> Self {
        // Eliminating the rarest unknowns first keeps the matrix sparse for longest.
        let mut term_counts = vec![0; system.unknowns.len()];
        for &unknown in part
            .equations
            .iter()
            .flat_map(|&index| &system.terms[index])
        {
            term_counts[unknown as usize] += 1;
        }
        let mut unknowns: Vec<_> = (system.unknowns.iter())
            .filter(|&(_, &index)| term_counts[index as usize] > 0)
            .collect();
        unknowns.sort_by_key(|&(_, &index)| term_counts[index as usize]);
        let mut positions = vec![0; system.unknowns.len()];
        for (position, &(_, &index)) in unknowns.iter().enumerate() {
            positions[index as usize] = position;
        }
        let get_slot = |&index: &usize| system.equations[index].slot;
        let mut solver = Self {
            column,
            value_start: unknowns.len().next_multiple_of(ALIGNMENT_BYTES),
            unknowns: (unknowns.iter())
                .map(|&(&(start, end, log), _)| (log, start..end))
                .collect(),
            logs: Vec::new(),
            known_terms: Vec::new(),
            rows: Vec::with_capacity(part.equations.len()),
            rank: 0,
            phase: Phase::ReadValue(0),
            spent_slots: Vec::new(),
            redundant_slots: part.redundant_equations.iter().map(get_slot).collect(),
        };
        for &index in &part.equations {
            let mut bytes = vec![0; solver.value_start + SYMBOL_BYTES];
            let mut unknown_indices = system.terms[index].iter();
            visit_terms(logs, &system.equations[index].round, column.index, |term| {
                let Range { start, end } = term.range;
                if term.unknown.is_some()
                    && let Some(&unknown) = unknown_indices.next()
                {
                    bytes[positions[unknown as usize]] = term.coefficient;
                }
                let unknown = term.unknown.unwrap_or(end..end);
                solver.add_known_term(term.log, start..unknown.start, term.coefficient);
                solver.add_known_term(term.log, unknown.end..end, term.coefficient);
            });
            solver.rows.push(Row {
                slot: get_slot(&index),
                bytes,
                is_unreadable: false,
                pivot: 0,
            });
        }
        solver.known_terms.sort_unstable();
        solver
    }

    /// Adds `range` of `log`, unless it is empty, to the row that is being built.
    fn add_known_term(&mut self, log: LogId, range: Range<u64>, coefficient: u8) {
        if range.is_empty() {
            return;
        }
        let log_index = self.logs.iter().position(|&other| other == log);
        self.known_terms.push(KnownTerm {
            log_index: log_index.unwrap_or(self.logs.len()) as u32,
            offset: range.start,
            length: (range.end - range.start) as u16,
            row: self.rows.len() as u16,
            coefficient,
        });
        if log_index.is_none() {
            self.logs.push(log);
        }
    }

    /// Continues. Once it has finished, returns the ascending slots of the spent equations.
    pub fn run_step<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        verifier: &mut Verifier,
    ) -> Option<Vec<u16>> {
        let mut cost = 0;
        while cost < STEP_COST {
            self.phase = match self.phase {
                Phase::ReadValue(index) if index < self.rows.len() => {
                    cost += STORAGE_COST;
                    self.read_value(logs, index);
                    Phase::ReadValue(index + 1)
                }
                Phase::ReadValue(_) => Phase::SubtractKnown(0),
                Phase::SubtractKnown(index) if index < self.known_terms.len() => {
                    let term_count = self.subtract_known(logs, index);
                    cost += STORAGE_COST + term_count;
                    Phase::SubtractKnown(index + term_count)
                }
                Phase::SubtractKnown(_) => {
                    let unreadable = self.rows.extract_if(.., |row| row.is_unreadable);
                    self.spent_slots.extend(unreadable.map(|row| row.slot));
                    Phase::Eliminate(0)
                }
                Phase::Eliminate(unknown) if unknown < self.unknowns.len() => {
                    cost += self.rows.len();
                    self.eliminate_unknown(unknown);
                    Phase::Eliminate(unknown + 1)
                }
                Phase::Eliminate(_) => Phase::Substitute(self.rank),
                Phase::Substitute(0) => Phase::Write(0),
                Phase::Substitute(end) => {
                    cost += end;
                    self.substitute_row(end - 1);
                    Phase::Substitute(end - 1)
                }
                Phase::Write(index) if index < self.rank => {
                    cost += STORAGE_COST;
                    self.write_solution(logs, verifier, index);
                    Phase::Write(index + 1)
                }
                Phase::Write(_) => return Some(self.take_spent_slots()),
            };
        }
        None
    }

    fn read_value<S: LessonStorage>(&mut self, logs: &mut Logs<S>, index: usize) {
        let row = &mut self.rows[index];
        let value = row
            .bytes
            .last_chunk_mut()
            .expect("a row ends with a symbol");
        let result = (logs.storage).read_equation(self.column.get_storage_index(row.slot), value);
        logs.statistics.read_bytes += SYMBOL_BYTES as u64;
        logs.statistics.read_count += 1;
        row.is_unreadable = logs.check_result(result).is_none();
    }

    /// Subtracts the known term `index`, and the following ones with its bytes. Returns their number.
    fn subtract_known<S: LessonStorage>(&mut self, logs: &mut Logs<S>, index: usize) -> usize {
        let get_key = |term: &KnownTerm| (term.log_index, term.offset, term.length);
        let (log_index, offset, length) = get_key(&self.known_terms[index]);
        let positions = get_symbol_positions(&(offset..offset + u64::from(length)));
        let mut symbol = [0; SYMBOL_BYTES];
        let is_read = logs.read(
            self.logs[log_index as usize],
            offset,
            &mut symbol[positions],
        );
        let terms = self.known_terms[index..].iter();
        let mut term_count = 0;
        for term in terms.take_while(|term| get_key(term) == (log_index, offset, length)) {
            let row = &mut self.rows[usize::from(term.row)];
            axpy(
                term.coefficient,
                &symbol,
                &mut row.bytes[self.value_start..],
            );
            row.is_unreadable |= !is_read;
            term_count += 1;
        }
        term_count
    }

    /// Makes a row without a pivot the pivot row of `unknown`, and cancels it in the others.
    fn eliminate_unknown(&mut self, unknown: usize) {
        let remaining = &mut self.rows[self.rank..];
        let Some(index) = remaining.iter().position(|row| row.bytes[unknown] != 0) else {
            return;
        };
        remaining.swap(0, index);
        let Some((pivot_row, others)) = remaining.split_first_mut() else {
            return;
        };
        let start = unknown - unknown % ALIGNMENT_BYTES;
        let inverse = Gf8::new(pivot_row.bytes[unknown]).inv().value();
        scale_inplace(inverse, &mut pivot_row.bytes[start..]);
        pivot_row.pivot = unknown;
        for row in others.iter_mut().filter(|row| row.bytes[unknown] != 0) {
            axpy(
                row.bytes[unknown],
                &pivot_row.bytes[start..],
                &mut row.bytes[start..],
            );
        }
        self.rank += 1;
    }

    /// Cancels the pivot of row `index` in the rows before it.
    fn substitute_row(&mut self, index: usize) {
        let (rows, [pivot_row, ..]) = self.rows.split_at_mut(index) else {
            return;
        };
        let unknown = pivot_row.pivot;
        // With full rank, the row's other coefficients have been cancelled.
        let start = match self.rank == self.unknowns.len() {
            true => self.value_start,
            false => unknown - unknown % ALIGNMENT_BYTES,
        };
        for row in rows.iter_mut().filter(|row| row.bytes[unknown] != 0) {
            axpy(
                row.bytes[unknown],
                &pivot_row.bytes[start..],
                &mut row.bytes[start..],
            );
            row.bytes[unknown] = 0;
        }
    }

    fn write_solution<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        verifier: &mut Verifier,
        index: usize,
    ) {
        let row = &self.rows[index];
        let (coefficients, value) = row.bytes.split_at(self.value_start);
        if coefficients[row.pivot + 1..].iter().any(|&byte| byte != 0) {
            return;
        }
        let (log, range) = &self.unknowns[row.pivot];
        if logs.write(*log, range.start, &value[get_symbol_positions(range)]) {
            logs.statistics.solved_symbol_count += 1;
            verifier.add_range(*log, range.clone());
        }
    }

    /// If some unknown is left, the independent equations stay, and wait for one more.
    fn take_spent_slots(&mut self) -> Vec<u16> {
        let mut slots = std::mem::take(&mut self.spent_slots);
        let is_solved = self.rank == self.unknowns.len();
        let first_index = if is_solved { 0 } else { self.rank };
        slots.extend(self.rows[first_index..].iter().map(|row| row.slot));
        if is_solved {
            slots.append(&mut self.redundant_slots);
        }
        slots.sort_unstable();
        slots
    }
}
