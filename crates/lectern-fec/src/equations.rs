//! Incremental Gauss-Jordan elimination over the unknown source symbols.

use std::mem::take;

use rlnc_simdx::Gf8;
use rlnc_simdx::kernel::{axpy, scale_inplace};
use smallvec::{Array, SmallVec};

use crate::{STREAM_COUNT, SymbolId};

/// Bounds memory and the work per repair symbol. The oldest equation is evicted first.
pub(crate) const MAX_EQUATION_COUNT: usize = 1024;

#[derive(Debug)]
struct Equation {
    /// The column whose coefficient is 1 here and 0 in every other equation.
    pivot: usize,
    /// The coefficients of the first columns. The last is not 0, and those of later columns are.
    coefficients: SmallVec<[u8; 16]>,
    value: Box<[u8]>,
}

impl Equation {
    fn get_coefficient(&self, column: usize) -> u8 {
        self.coefficients.get(column).copied().unwrap_or(0)
    }

    /// Cancels the coefficient in `column` with `other`, whose coefficient there is 1.
    fn eliminate_column(&mut self, column: usize, other: &Self) {
        let factor = self.get_coefficient(column);
        if factor == 0 {
            return;
        }
        let length = other.coefficients.len();
        if self.coefficients.len() < length {
            self.coefficients.resize(length, 0);
        }
        axpy(
            factor,
            &other.coefficients,
            &mut self.coefficients[..length],
        );
        axpy(factor, &other.value, &mut self.value);
        self.trim_coefficients();
    }

    fn trim_coefficients(&mut self) {
        let last_column = self.coefficients.iter().rposition(|&factor| factor != 0);
        self.coefficients
            .truncate(last_column.map_or(0, |column| column + 1));
    }

    /// Scales the equation so that its nonzero coefficient in `column` becomes 1.
    fn normalize_column(&mut self, column: usize) {
        let factor = Gf8::new(self.coefficients[column]).inv().value();
        scale_inplace(factor, &mut self.coefficients);
        scale_inplace(factor, &mut self.value);
    }

    /// The pivot is the first term, so the equation is solved if it is also the last.
    fn is_solved(&self) -> bool {
        self.coefficients.len() == self.pivot + 1
    }
}

/// Linearly independent equations in reduced row echelon form.
#[derive(Debug, Default)]
pub(crate) struct LinearSystem {
    /// The symbol of each column, in order of first use.
    unknowns: SmallVec<[SymbolId; 2]>,
    /// The sequence number after the highest one that was ever an unknown, for each stream.
    end_sequences: [u64; STREAM_COUNT],
    equations: Vec<Equation>,
}

impl LinearSystem {
    /// Adds the equation that the combination of `unknowns` for `seed` equals `value`.
    pub fn add_equation(&mut self, seed: u32, unknowns: &[SymbolId], value: Box<[u8]>) {
        let mut coefficients = SmallVec::with_capacity(self.unknowns.len() + unknowns.len());
        let mut column = 0;
        for &id in unknowns {
            column = self.find_column(id, column).unwrap_or_else(|| {
                let end_sequence = &mut self.end_sequences[id.stream];
                *end_sequence = (*end_sequence).max(id.sequence + 1);
                self.unknowns.push(id);
                self.unknowns.len() - 1
            });
            coefficients.resize(coefficients.len().max(column + 1), 0);
            coefficients[column] = id.get_coefficient(seed);
        }
        self.insert_equation(Equation {
            pivot: 0,
            coefficients,
            value,
        });
    }

    /// Searches from `start_column` first, because a stream's unknowns are mostly in order.
    fn find_column(&self, id: SymbolId, start_column: usize) -> Option<usize> {
        if id.sequence >= self.end_sequences[id.stream] {
            return None;
        }
        (start_column..self.unknowns.len())
            .chain(0..start_column)
            .find(|&column| self.unknowns[column] == id)
    }

    /// Reduces `new`, selects its pivot and stores it, unless it is linearly dependent.
    fn insert_equation(&mut self, mut new: Equation) {
        for equation in &self.equations {
            new.eliminate_column(equation.pivot, equation);
        }
        let Some(column) = new.coefficients.iter().position(|&factor| factor != 0) else {
            return;
        };
        new.pivot = column;
        new.normalize_column(column);
        for equation in &mut self.equations {
            equation.eliminate_column(column, &new);
        }
        if self.equations.len() == MAX_EQUATION_COUNT {
            self.equations.remove(0);
        }
        self.equations.push(new);
    }

    /// Substitutes the received `symbol` for the unknown `id`. Returns whether `id` was an unknown.
    #[inline]
    pub fn substitute_symbol(&mut self, id: SymbolId, symbol: &[u8]) -> bool {
        let Some(column) = self.find_column(id, 0) else {
            return false;
        };
        for equation in &mut self.equations {
            if let Some(factor) = equation.coefficients.get_mut(column) {
                axpy(take(factor), symbol, &mut equation.value[..symbol.len()]);
                equation.trim_coefficients();
            }
        }
        if let Some(row) = self.equations.iter().position(|row| row.pivot == column) {
            let equation = self.equations.remove(row);
            self.insert_equation(equation);
        }
        self.remove_columns(&[column]);
        true
    }

    /// Removes the unknowns that match `is_released`, keeping all that the equations imply about
    /// the others.
    pub fn remove_unknowns(&mut self, is_released: impl Fn(&SymbolId) -> bool) {
        let columns =
            (0..self.unknowns.len()).filter(|&column| is_released(&self.unknowns[column]));
        let columns: Vec<_> = columns.collect();
        // A pivot is in no other equation, so its own says nothing about the other unknowns.
        self.equations
            .retain(|equation| columns.binary_search(&equation.pivot).is_err());
        for &column in &columns {
            // Adding the equation with the last pivot leaves each other pivot the first term.
            let rows = self.equations.iter().enumerate();
            let rows = rows.filter(|(_, equation)| equation.get_coefficient(column) != 0);
            if let Some((row, _)) = rows.max_by_key(|(_, equation)| equation.pivot) {
                let mut removed = self.equations.remove(row);
                removed.normalize_column(column);
                for equation in &mut self.equations {
                    equation.eliminate_column(column, &removed);
                }
            }
        }
        self.remove_columns(&columns);
    }

    /// Removes each unknown that the equations determine, and passes it to `handle_solution`.
    pub fn take_solutions(&mut self, mut handle_solution: impl FnMut(SymbolId, &[u8])) {
        let mut solved: SmallVec<[_; 2]> = (self.equations)
            .extract_if(.., |equation| equation.is_solved())
            .collect();
        solved.sort_unstable_by_key(|equation| equation.pivot);
        for equation in &solved {
            handle_solution(self.unknowns[equation.pivot], &equation.value);
        }
        let columns: SmallVec<[_; 2]> = solved.iter().map(|equation| equation.pivot).collect();
        self.remove_columns(&columns);
    }

    /// Removes the ascending `columns`, in which every coefficient is 0.
    fn remove_columns(&mut self, columns: &[usize]) {
        if columns.is_empty() {
            return;
        }
        remove_elements(&mut self.unknowns, columns);
        for equation in &mut self.equations {
            equation.pivot -= columns.partition_point(|&column| column < equation.pivot);
            remove_elements(&mut equation.coefficients, columns);
        }
    }
}

/// Removes the elements at those of the ascending `indices` that exist.
fn remove_elements<A: Array<Item: Copy>>(elements: &mut SmallVec<A>, indices: &[usize]) {
    let length = elements.len();
    let indices = &indices[..indices.partition_point(|&index| index < length)];
    for (removed_count, &index) in indices.iter().enumerate() {
        let end = indices.get(removed_count + 1).map_or(length, |&next| next);
        elements.copy_within(index + 1..end, index - removed_count);
    }
    elements.truncate(length - indices.len());
}
