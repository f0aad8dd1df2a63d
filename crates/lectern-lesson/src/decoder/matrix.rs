//! Gaussian elimination over GF(256), in steps of bounded cost.
//!
//! A large matrix exceeds the processor's cache. So the unknowns are eliminated in panels: each row is
//! loaded once for a panel, and all of the panel's pivot rows are applied to it.

use rlnc_simdx::Gf8;
use rlnc_simdx::kernel::{axpy, scale_inplace};

use crate::{SYMBOL_BYTES, Symbol};

const PANEL_WIDTH: usize = 32;
/// Operations start at a multiple of this, for which the kernels have no scalar head or tail.
const ALIGNMENT_BYTES: usize = 64;
/// One step multiplies and adds about this many bytes, which takes 1 ms.
const STEP_BYTES: usize = 1 << 25;

#[derive(Debug)]
pub(super) struct Row {
    /// Identifies the equation.
    pub slot: u16,
    /// One coefficient for each unknown, padding, and the value, from `start` on.
    buffer: Vec<u8>,
    /// The index of the first byte of `buffer` whose address is aligned.
    start: usize,
    /// The unknown whose coefficient is 1, and before which all are 0.
    pivot: usize,
}

impl Row {
    /// Returns the equation 0 = 0 over `unknown_count` unknowns.
    pub fn new(slot: u16, unknown_count: usize) -> Self {
        let length = unknown_count.next_multiple_of(ALIGNMENT_BYTES) + SYMBOL_BYTES;
        let mut buffer = vec![0; length + ALIGNMENT_BYTES];
        let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
        buffer.truncate(start + length);
        Self {
            slot,
            buffer,
            start,
            pivot: 0,
        }
    }

    pub fn set_coefficient(&mut self, unknown: usize, coefficient: u8) {
        self.buffer[self.start + unknown] = coefficient;
    }

    pub fn get_value_mut(&mut self) -> &mut Symbol {
        self.buffer
            .last_chunk_mut()
            .expect("a row ends with a symbol")
    }

    fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    /// Cancels the pivot of `other`, whose bytes before `first_index` are ignored. Returns the cost.
    fn subtract_row(&mut self, other: &Self, first_index: usize) -> usize {
        let factor = self.get_bytes()[other.pivot];
        if factor == 0 {
            return 1;
        }
        let first_index = first_index - first_index % ALIGNMENT_BYTES;
        let source = &other.get_bytes()[first_index..];
        axpy(factor, source, &mut self.buffer[self.start + first_index..]);
        self.set_coefficient(other.pivot, 0);
        source.len()
    }
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// The panel's first unknown, and the index of the next row to reduce.
    Eliminate(usize, usize),
    /// The end of the panel's rows, and the end of the rows that are still to be reduced with them.
    Substitute(usize, usize),
}

#[derive(Debug)]
pub(super) struct Matrix {
    unknown_count: usize,
    /// The rows that have a pivot, in its order.
    pivot_rows: Vec<Row>,
    /// For each unknown of the present panel, its pivot row so far.
    panel_rows: [Option<Row>; PANEL_WIDTH],
    other_rows: Vec<Row>,
    phase: Phase,
}

impl Matrix {
    pub fn new(unknown_count: usize, rows: Vec<Row>) -> Self {
        Self {
            unknown_count,
            pivot_rows: Vec::new(),
            panel_rows: Default::default(),
            other_rows: rows,
            phase: Phase::Eliminate(0, 0),
        }
    }

    /// Continues. Returns `true` once the matrix has reduced row echelon form.
    pub fn run_step(&mut self) -> bool {
        let mut cost = 0;
        while cost < STEP_BYTES {
            self.phase = match self.phase {
                Phase::Eliminate(first_unknown, _) if first_unknown >= self.unknown_count => {
                    Phase::Substitute(self.pivot_rows.len(), self.pivot_rows.len())
                }
                Phase::Eliminate(first_unknown, index) if index < self.other_rows.len() => {
                    let (row_cost, is_pivot) = self.eliminate_row(first_unknown, index);
                    cost += row_cost;
                    Phase::Eliminate(first_unknown, index + usize::from(!is_pivot))
                }
                Phase::Eliminate(first_unknown, _) => {
                    (self.pivot_rows).extend(self.panel_rows.iter_mut().filter_map(Option::take));
                    Phase::Eliminate(first_unknown + PANEL_WIDTH, 0)
                }
                Phase::Substitute(0, _) => return true,
                Phase::Substitute(panel_end, 0) => {
                    let panel_start = panel_end.saturating_sub(PANEL_WIDTH);
                    Phase::Substitute(panel_start, panel_start)
                }
                Phase::Substitute(panel_end, end) => {
                    cost += self.substitute_row(panel_end, end - 1);
                    Phase::Substitute(panel_end, end - 1)
                }
            };
        }
        false
    }

    /// Cancels the panel's unknowns in `other_rows[index]`, or makes it the pivot row of one.
    /// Returns the cost, and whether the row has left `other_rows`.
    fn eliminate_row(&mut self, first_unknown: usize, index: usize) -> (usize, bool) {
        let mut cost = 0;
        for (unknown, pivot_row) in (first_unknown..).zip(&mut self.panel_rows) {
            let row = &mut self.other_rows[index];
            let coefficient = row.get_bytes()[unknown];
            if let Some(pivot_row) = pivot_row {
                cost += row.subtract_row(pivot_row, unknown);
            } else if coefficient != 0 {
                scale_inplace(
                    Gf8::new(coefficient).inv().value(),
                    &mut row.buffer[row.start..],
                );
                row.pivot = unknown;
                *pivot_row = Some(self.other_rows.swap_remove(index));
                return (cost + SYMBOL_BYTES, true);
            }
        }
        (cost + PANEL_WIDTH, false)
    }

    /// Cancels in `pivot_rows[index]` the later pivots of the panel that ends at `panel_end`.
    fn substitute_row(&mut self, panel_end: usize, index: usize) -> usize {
        // With full rank, a later row has no coefficient left but its pivot.
        let value_index = self.unknown_count.next_multiple_of(ALIGNMENT_BYTES);
        let is_full_rank = self.is_full_rank();
        let (rows, later_rows) = self.pivot_rows[..panel_end].split_at_mut(index + 1);
        let panel_rows = later_rows.iter().rev().take(PANEL_WIDTH);
        let subtract = |other: &Row| {
            rows[index].subtract_row(
                other,
                if is_full_rank {
                    value_index
                } else {
                    other.pivot
                },
            )
        };
        panel_rows.map(subtract).sum()
    }

    pub fn is_full_rank(&self) -> bool {
        self.pivot_rows.len() == self.unknown_count
    }

    pub fn get_rank(&self) -> usize {
        self.pivot_rows.len()
    }

    /// Returns the unknown and the value of the pivot row `index`, if the row determines it.
    pub fn get_solution(&self, index: usize) -> Option<(usize, &Symbol)> {
        let row = &self.pivot_rows[index];
        let (coefficients, value) = row.get_bytes().split_last_chunk()?;
        let is_determined = coefficients[row.pivot + 1..].iter().all(|&byte| byte == 0);
        is_determined.then_some((row.pivot, value))
    }

    /// Iterates over the slots of the rows that depend on others, and with full rank over all.
    pub fn iter_spent_slots(&self) -> impl Iterator<Item = u16> {
        let pivot_rows = self.pivot_rows.iter().filter(|_| self.is_full_rank());
        pivot_rows.chain(&self.other_rows).map(|row| row.slot)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn solutions_are_right_and_complete_with_any_rank() {
        for seed in 0..200 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            // Spare equations determine the unknowns of one set, and too few exist for the others.
            let mut is_determined: Vec<bool> = (0..random.random_range(1..150))
                .map(|_| seed % 2 == 0 || random.random_bool(0.7))
                .collect();
            let open_count = is_determined.iter().filter(|&&is_set| !is_set).count();
            let count = is_determined.len();
            let values: Vec<Symbol> = (0..count).map(|_| random.random()).collect();
            let rows = (0..count - open_count + 3 + open_count / 2).map(|index| {
                let mut row = Row::new(index as u16, count);
                let is_mixed = index < open_count / 2;
                for unknown in (0..count).filter(|&unknown| is_mixed || is_determined[unknown]) {
                    let coefficient = random.random_range(1..=255);
                    row.set_coefficient(unknown, coefficient);
                    axpy(coefficient, &values[unknown], row.get_value_mut());
                }
                row
            });
            let mut matrix = Matrix::new(count, rows.collect());
            while !matrix.run_step() {}
            for (unknown, value) in
                (0..matrix.get_rank()).filter_map(|index| matrix.get_solution(index))
            {
                assert!(*value == values[unknown], "seed {seed}, unknown {unknown}");
                is_determined[unknown] = false;
            }
            assert!(
                !is_determined.contains(&true),
                "seed {seed} leaves an unknown"
            );
            assert_eq!(matrix.is_full_rank(), open_count == 0, "seed {seed}");
        }
    }
}
