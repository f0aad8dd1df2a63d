//! The metrics. `docs/guarantees.md` defines each.

pub mod encoding;
pub mod floor;
mod histogram;
pub mod questions;
mod reception;
pub mod recording;
pub mod resources;
pub mod restart;
mod samples;

use serde::{Deserialize, Serialize};

pub use self::histogram::Histogram;
pub use self::reception::Reception;
pub use self::samples::{Metrics, Samples};
use crate::terms::CONVERGENCE_LIMIT;
use crate::time_set::TimeSet;
use crate::truth::{Grant, Source, Truth};

/// The name of a metric, and its value if the run gave a sample.
pub type Metric = (&'static str, Option<f64>);

/// A weighted mean.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mean {
    total: f64,
    weight: f64,
}

impl Mean {
    pub fn from_ratio(total: f64, weight: f64) -> Self {
        Self { total, weight }
    }

    fn add_total(&mut self, total: f64, weight: f64) {
        self.total += total;
        self.weight += weight;
    }

    pub fn merge(&mut self, other: Self) {
        self.add_total(other.total, other.weight);
    }

    pub fn to_percent(self) -> Self {
        Self {
            total: 100.0 * self.total,
            ..self
        }
    }

    fn get_value(self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.total / self.weight)
    }
}

impl<T: Into<f64>> FromIterator<T> for Mean {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut mean = Self::default();
        values
            .into_iter()
            .for_each(|value| mean.add_total(value.into(), 1.0));
        mean
    }
}

/// Returns the median, or the higher of the two middle values.
fn find_median<T: Copy + PartialOrd>(mut values: Vec<T>) -> Option<T> {
    values.sort_by(|left, right| left.partial_cmp(right).expect("no measurement is NaN"));
    values.get(values.len() / 2).copied()
}

/// Returns the active time of `source` without its first 3 s and its holder's scripted faults.
fn find_measured_times(truth: &Truth, grant: &Grant, source: &Source) -> TimeSet {
    &source.active.offset_bounds(CONVERGENCE_LIMIT, 0)
        - &truth.find_scripted_faults(truth.get_holder(grant))
}
