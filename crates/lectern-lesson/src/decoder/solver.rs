//! Examines some equations of one column, and solves what they determine, in steps of bounded cost.

use std::cmp::Reverse;

use rlnc_simdx::kernel::axpy;

use super::column::{Column, ColumnId, Extents, Selection};
use super::matching::find_solvable_part;
use super::matrix::{Matrix, Row};
use super::system::{Piece, System};
use crate::code::get_symbol_positions;
use crate::logs::Logs;
use crate::verifier::Verifier;
use crate::{LessonStorage, SYMBOL_BYTES};

/// The storage operations of one step.
const STEP_OPERATION_COUNT: usize = 64;

/// The next piece of work.
#[derive(Debug)]
enum Phase {
    Collect(Selection),
    /// The indices in the system of the equations that have no row yet.
    ReadValues(Vec<usize>),
    SubtractKnown,
    Eliminate(Matrix),
    /// The index of the next pivot row.
    Write(Matrix, usize),
}

#[derive(Debug)]
pub(super) struct Solver {
    pub column_id: ColumnId,
    phase: Phase,
    system: System,
    /// The index in the system of each unknown of the matrix, and the inverse of that.
    unknowns: Vec<u32>,
    positions: Vec<usize>,
    /// An equation for which a read has failed is `None`.
    rows: Vec<Option<Row>>,
    /// The bytes, row index and coefficient of each term that is still to be subtracted.
    known_terms: Vec<(Piece, u16, u8)>,
    /// The slots of the equations that have no further use.
    spent_slots: Vec<u16>,
    /// The slots of the equations that have no further use if every unknown is solved.
    redundant_slots: Vec<u16>,
}

impl Solver {
    pub fn new(column_id: ColumnId, selection: Selection) -> Self {
        Self {
            column_id,
            phase: Phase::Collect(selection),
            system: System::default(),
            unknowns: Vec::new(),
            positions: Vec::new(),
            rows: Vec::new(),
            known_terms: Vec::new(),
            spent_slots: Vec::new(),
            redundant_slots: Vec::new(),
        }
    }

    /// Continues, and returns `None` once it has finished and updated `column`.
    pub fn run_step<S: LessonStorage>(
        mut self,
        logs: &mut Logs<S>,
        column: &mut Column,
        verifier: &mut Verifier,
    ) -> Option<Self> {
        let next_phase = match std::mem::replace(&mut self.phase, Phase::SubtractKnown) {
            Phase::Collect(mut selection) => {
                (self.system).collect_equations(
                    logs,
                    self.column_id.index,
                    &mut selection.equations,
                );
                match selection.equations.is_empty() {
                    true => self.select_equations(column, &selection),
                    false => Some(Phase::Collect(selection)),
                }
            }
            Phase::ReadValues(indices) => Some(self.read_values(logs, indices)),
            Phase::SubtractKnown => Some(self.subtract_known(logs)),
            Phase::Eliminate(mut matrix) => Some(match matrix.run_step() {
                true => Phase::Write(matrix, 0),
                false => Phase::Eliminate(matrix),
            }),
            Phase::Write(matrix, index) => self.write_solutions(logs, verifier, matrix, index),
        };
        let Some(phase) = next_phase else {
            self.spent_slots.append(&mut self.system.useless_slots);
            self.spent_slots.sort_unstable();
            column.remove_equations(&self.spent_slots);
            return None;
        };
        Some(Self { phase, ..self })
    }

    fn select_equations(&mut self, column: &mut Column, selection: &Selection) -> Option<Phase> {
        let system = &self.system;
        let part = find_solvable_part(&system.unknown_indices, system.unknowns.len());
        if let Some(cluster_mark) = selection.cluster_mark {
            let mut extents = Extents::default();
            for (log, range) in system.unknowns.iter().map(|&piece| system.locate(piece)) {
                extents.include(log, &range);
            }
            // The limit keeps a solvable subset from waiting for the rest, at a geometric cost.
            let awaited_count = part.deficit.min(part.connected_equation_count / 4);
            column.postpone_cluster(cluster_mark, extents, awaited_count);
        }
        // Eliminating the rarest unknowns first keeps the matrix sparse for longest.
        let mut term_counts = vec![0; system.unknowns.len()];
        for &unknown in part
            .equations
            .iter()
            .flat_map(|&index| &system.unknown_indices[index])
        {
            term_counts[unknown as usize] += 1;
        }
        self.unknowns = (0..system.unknowns.len() as u32).collect();
        self.unknowns
            .retain(|&unknown| term_counts[unknown as usize] > 0);
        self.unknowns
            .sort_by_key(|&unknown| term_counts[unknown as usize]);
        self.positions = vec![0; system.unknowns.len()];
        for (position, &unknown) in self.unknowns.iter().enumerate() {
            self.positions[unknown as usize] = position;
        }
        let redundant = part.redundant_equations.iter();
        self.redundant_slots = redundant
            .map(|&index| system.equations[index].slot)
            .collect();
        (!part.equations.is_empty()).then_some(Phase::ReadValues(part.equations))
    }

    fn read_values<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        mut indices: Vec<usize>,
    ) -> Phase {
        let first_index = indices.len().saturating_sub(STEP_OPERATION_COUNT);
        for index in indices.drain(first_index..).rev() {
            let equation = std::mem::take(&mut self.system.equations[index]);
            let mut row = Row::new(equation.slot, self.unknowns.len());
            let storage_index = self.column_id.get_storage_index(equation.slot);
            if !logs.read_equation(storage_index, row.get_value_mut()) {
                self.spent_slots.push(equation.slot);
                continue;
            }
            for (&unknown, coefficient) in self.system.unknown_indices[index]
                .iter()
                .zip(equation.coefficients)
            {
                row.set_coefficient(self.positions[unknown as usize], coefficient);
            }
            let (terms, row_index) = (equation.known_terms.into_iter(), self.rows.len() as u16);
            (self.known_terms)
                .extend(terms.map(|(piece, coefficient)| (piece, row_index, coefficient)));
            self.rows.push(Some(row));
        }
        if !indices.is_empty() {
            return Phase::ReadValues(indices);
        }
        // Each symbol is then read once, and they are popped in the order of their log.
        self.known_terms
            .sort_unstable_by_key(|term| Reverse(term.0));
        Phase::SubtractKnown
    }

    fn subtract_known<S: LessonStorage>(&mut self, logs: &mut Logs<S>) -> Phase {
        for _ in 0..STEP_OPERATION_COUNT {
            let Some(&(piece, ..)) = self.known_terms.last() else {
                let rows = self.rows.drain(..).flatten().collect();
                return Phase::Eliminate(Matrix::new(self.unknowns.len(), rows));
            };
            let (log, range) = self.system.locate(piece);
            let mut symbol = [0; SYMBOL_BYTES];
            let is_read = logs.read(log, range.start, &mut symbol[get_symbol_positions(&range)]);
            while let Some((_, index, coefficient)) =
                self.known_terms.pop_if(|term| term.0 == piece)
            {
                let row = &mut self.rows[usize::from(index)];
                if !is_read {
                    self.spent_slots.extend(row.take().map(|row| row.slot));
                } else if let Some(row) = row {
                    axpy(coefficient, &symbol, row.get_value_mut());
                }
            }
        }
        Phase::SubtractKnown
    }

    fn write_solutions<S: LessonStorage>(
        &mut self,
        logs: &mut Logs<S>,
        verifier: &mut Verifier,
        matrix: Matrix,
        first_index: usize,
    ) -> Option<Phase> {
        let end_index = matrix.get_rank().min(first_index + STEP_OPERATION_COUNT);
        for (position, value) in
            (first_index..end_index).filter_map(|index| matrix.get_solution(index))
        {
            let piece = self.system.unknowns[self.unknowns[position] as usize];
            let (log, range) = self.system.locate(piece);
            if logs.write(log, range.start, &value[get_symbol_positions(&range)]) {
                logs.statistics.solved_symbol_count += 1;
                verifier.add_range(log, range);
            }
        }
        if end_index < matrix.get_rank() {
            return Some(Phase::Write(matrix, end_index));
        }
        // If an unknown is left, the independent equations stay, and wait for one more.
        self.spent_slots.extend(matrix.iter_spent_slots());
        if matrix.is_full_rank() {
            self.spent_slots.append(&mut self.redundant_slots);
        }
        None
    }
}
