//! Incremental Gauss-Jordan elimination over the unknown source symbols.

use rlnc_simdx::Gf8;
use rlnc_simdx::kernel::{axpy, scale_inplace};

use crate::SymbolId;

/// Bounds memory and the work per repair symbol. The oldest equation is evicted first.
pub(crate) const MAX_EQUATION_COUNT: usize = 1024;

#[derive(Debug)]
struct Equation {
    /// The unknown whose coefficient is 1 here and 0 in every other equation.
    pivot: SymbolId,
    /// One coefficient for each of `LinearSystem::unknowns`.
    coefficients: Vec<u8>,
    value: Box<[u8]>,
}

impl Equation {
    /// Cancels the coefficient in `column` with `other`, whose coefficient there is 1.
    fn eliminate_column(&mut self, column: usize, other: &Self) {
        let factor = self.coefficients[column];
        if factor != 0 {
            axpy(factor, &other.coefficients, &mut self.coefficients);
            axpy(factor, &other.value, &mut self.value);
        }
    }

    /// Scales the equation so that its nonzero coefficient in `column` becomes 1.
    fn normalize_column(&mut self, column: usize) {
        let factor = Gf8::new(self.coefficients[column]).inv().value();
        scale_inplace(factor, &mut self.coefficients);
        scale_inplace(factor, &mut self.value);
    }

    /// Counts all terms, which is vectorized. Under heavy loss, a search for the second one passes
    /// hundreds of zeros. There are at most 4,096 unknowns, so the sum cannot overflow.
    fn is_solved(&self) -> bool {
        let is_term = |&factor: &u8| u16::from(factor != 0);
        self.coefficients.iter().map(is_term).sum::<u16>() <= 1
    }
}

/// Linearly independent equations in reduced form.
#[derive(Debug, Default)]
pub(crate) struct LinearSystem {
    /// The symbol of each column, sorted.
    unknowns: Vec<SymbolId>,
    equations: Vec<Equation>,
}

impl LinearSystem {
    /// Adds the equation that the combination of `unknowns` for `seed` equals `value`.
    pub fn add_equation(&mut self, seed: u32, unknowns: &[SymbolId], value: Box<[u8]>) {
        let mut coefficients = vec![0; self.unknowns.len()];
        for &id in unknowns {
            let column = self.unknowns.binary_search(&id).unwrap_or_else(|column| {
                self.unknowns.insert(column, id);
                coefficients.insert(column, 0);
                for equation in &mut self.equations {
                    equation.coefficients.insert(column, 0);
                }
                column
            });
            coefficients[column] = id.get_coefficient(seed);
        }
        if let Some(&pivot) = unknowns.first() {
            self.insert_equation(Equation {
                pivot,
                coefficients,
                value,
            });
        }
    }

    /// Reduces `new`, selects its pivot and stores it, unless it is linearly dependent.
    fn insert_equation(&mut self, mut new: Equation) {
        for equation in &self.equations {
            if let Ok(column) = self.unknowns.binary_search(&equation.pivot) {
                new.eliminate_column(column, equation);
            }
        }
        let Some(column) = new.coefficients.iter().position(|&factor| factor != 0) else {
            return;
        };
        new.pivot = self.unknowns[column];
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
    pub fn substitute_symbol(&mut self, id: SymbolId, symbol: &[u8]) -> bool {
        let Ok(column) = self.unknowns.binary_search(&id) else {
            return false;
        };
        self.unknowns.remove(column);
        for equation in &mut self.equations {
            let factor = equation.coefficients.remove(column);
            axpy(factor, symbol, &mut equation.value[..symbol.len()]);
        }
        if let Some(row) = self.equations.iter().position(|row| row.pivot == id) {
            let equation = self.equations.remove(row);
            self.insert_equation(equation);
        }
        true
    }

    /// Removes the unknowns that match `is_released`, keeping all that the equations imply about
    /// the others.
    pub fn remove_unknowns(&mut self, is_released: impl Fn(&SymbolId) -> bool) {
        while let Some(column) = self.unknowns.iter().position(&is_released) {
            let mut rows = self.equations.iter();
            if let Some(row) = rows.position(|row| row.coefficients[column] != 0) {
                let mut removed = self.equations.remove(row);
                removed.normalize_column(column);
                for equation in &mut self.equations {
                    equation.eliminate_column(column, &removed);
                }
            }
            self.remove_column(column);
        }
    }

    /// Removes and returns an unknown that the equations determine.
    pub fn pop_solution(&mut self) -> Option<(SymbolId, Box<[u8]>)> {
        let row = self.equations.iter().position(Equation::is_solved)?;
        let equation = self.equations.remove(row);
        self.remove_column(self.unknowns.binary_search(&equation.pivot).ok()?);
        Some((equation.pivot, equation.value))
    }

    fn remove_column(&mut self, column: usize) {
        self.unknowns.remove(column);
        for equation in &mut self.equations {
            equation.coefficients.remove(column);
        }
    }
}
