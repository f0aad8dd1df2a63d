//! Failure rates by check.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use super::Outcome;

const MAX_LISTED_SEED_COUNT: usize = 6;

/// The totals of one check over all scenarios.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckTotals {
    /// The number of checked samples.
    pub sample_count: u64,
    /// The seeds whose scenarios failed the check.
    pub failed_seeds: BTreeSet<u64>,
}

/// The result of an exploration. `Display` prints it as a table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The number of scenarios played.
    pub scenario_count: u64,
    /// The number of scenarios that failed any check.
    pub failure_count: u64,
    /// The totals of every promise, and of each other check that failed.
    pub checks: BTreeMap<String, CheckTotals>,
}

impl Summary {
    pub(super) fn add_outcome(&mut self, seed: u64, outcome: &Outcome) {
        self.scenario_count += 1;
        self.failure_count += u64::from(!outcome.failures.is_empty());
        for (check, sample_count) in &outcome.sample_counts {
            self.checks.entry(check.clone()).or_default().sample_count += sample_count;
        }
        for check in outcome.failures.keys() {
            self.checks
                .entry(check.clone())
                .or_default()
                .failed_seeds
                .insert(seed);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "check                   samples  failed     rate  seeds"
        )?;
        for (
            check,
            CheckTotals {
                sample_count,
                failed_seeds,
            },
        ) in &self.checks
        {
            let failure_count = failed_seeds.len();
            let percent = 100.0 * failure_count as f64 / self.scenario_count as f64;
            write!(
                formatter,
                "{check:<18} {sample_count:>12} {failure_count:>7} {percent:>7.2}% "
            )?;
            for seed in failed_seeds.iter().take(MAX_LISTED_SEED_COUNT) {
                write!(formatter, " {seed}")?;
            }
            writeln!(formatter)?;
        }
        write!(
            formatter,
            "{} of {} scenarios passed",
            self.scenario_count - self.failure_count,
            self.scenario_count
        )
    }
}
