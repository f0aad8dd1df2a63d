//! Plays many scenarios, counts the failures of each check, and shrinks examples of them.

mod generator;
mod lesson;
mod random;
mod restarts;
mod seminar;
mod series;
mod shrink;
mod storage;
mod summary;
mod sweep;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use lectern_check::Report;
use lectern_trace::scenario::Scenario;

use crate::{SimulationConfig, simulate_scenario};
pub use random::{generate_scenario, remove_media};
pub use series::generate_series_scenario;
pub use shrink::shrink_scenario;
pub use summary::{CheckTotals, Summary};
pub use sweep::generate_sweep_scenario;

/// The name under which a panic or a busy loop in the simulator is counted.
const CRASH_CHECK_NAME: &str = "crash";

/// The result of one scenario.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first violation of each failed check.
    pub failures: BTreeMap<String, String>,
    /// The number of checked samples of each promise.
    pub sample_counts: BTreeMap<String, u64>,
}

impl From<&Report> for Outcome {
    fn from(report: &Report) -> Self {
        let describe_failure = |check: &str| {
            let violation = report
                .violations
                .iter()
                .find(|violation| violation.check == check);
            let message = violation
                .map(|violation| format!("at {:.3} s: {}", violation.time_s, violation.message));
            (check.to_owned(), message.unwrap_or_default())
        };
        Self {
            failures: report
                .get_failed_checks()
                .into_iter()
                .map(describe_failure)
                .collect(),
            sample_counts: report
                .promises
                .iter()
                .map(|(name, tally)| (name.clone(), tally.checked))
                .collect(),
        }
    }
}

/// Simulates `scenario` with its evidence in memory, and checks that evidence.
pub fn simulate_and_check(scenario: &Scenario) -> Result<Report> {
    let evidence = simulate_scenario(scenario, SimulationConfig::default(), drop)?;
    Ok(lectern_check::check_evidence(&evidence)?)
}

/// Like [`simulate_and_check`], with an error or a panic reported as a failure of the check `crash`.
pub fn play_in_simulator(scenario: &Scenario) -> Outcome {
    let message = match catch_unwind(|| simulate_and_check(scenario)) {
        Ok(Ok(report)) => return Outcome::from(&report),
        Ok(Err(error)) => format!("{error:#}"),
        Err(_) => "panic, see standard error".into(),
    };
    Outcome {
        failures: [(CRASH_CHECK_NAME.into(), message)].into(),
        ..Outcome::default()
    }
}

/// A search for failures over a range of seeds.
pub struct Exploration<'a> {
    /// The seeds to play.
    pub seeds: Range<u64>,
    /// Returns the scenario of a seed.
    pub create_scenario: &'a (dyn Fn(u64) -> Scenario + Sync),
    /// Plays a scenario. An error ends the exploration.
    pub play_scenario: &'a (dyn Fn(&Scenario) -> Result<Outcome> + Sync),
    /// Is called with each seed and its outcome.
    pub report_outcome: &'a (dyn Fn(u64, &Outcome) + Sync),
    /// The number of scenarios played at once.
    pub thread_count: usize,
    /// The number of failures of each check that are shrunk.
    pub shrink_count: usize,
    /// An existing directory for `CHECK-SEED.toml` and `CHECK-SEED-shrunk.toml`.
    pub output_directory: &'a Path,
}

impl Exploration<'_> {
    /// Plays every seed and saves the scenarios that fail.
    pub fn run_seeds(&self) -> Result<Summary> {
        let (seeds, summary) = (Mutex::new(self.seeds.clone()), Mutex::default());
        let lock_seeds = || seeds.lock().unwrap_or_else(PoisonError::into_inner);
        let play_remaining = || {
            let mut remaining_seeds = std::iter::from_fn(|| lock_seeds().next());
            remaining_seeds
                .try_for_each(|seed| self.play_seed(seed, &summary))
                .inspect_err(|_| *lock_seeds() = 0..0)
        };
        // Each worker is a pool of one thread, so that a scenario stays on one core.
        let run_worker = || {
            rayon::ThreadPoolBuilder::new()
                .num_threads(1)
                .build()?
                .install(play_remaining)
        };
        std::thread::scope(|scope| {
            let workers = Vec::from_iter((0..self.thread_count).map(|_| scope.spawn(run_worker)));
            workers
                .into_iter()
                .try_for_each(|worker| worker.join().expect("a worker panicked"))
        })?;
        Ok(summary.into_inner()?)
    }

    fn play_seed(&self, seed: u64, summary: &Mutex<Summary>) -> Result<()> {
        let scenario = (self.create_scenario)(seed);
        let outcome = (self.play_scenario)(&scenario)?;
        (self.report_outcome)(seed, &outcome);
        let mut summary = summary.lock().unwrap_or_else(PoisonError::into_inner);
        summary.add_outcome(seed, &outcome);
        let is_example =
            |check: &&String| summary.checks[*check].failed_seeds.len() <= self.shrink_count;
        let checks_to_shrink = Vec::from_iter(outcome.failures.keys().filter(is_example));
        drop(summary);
        for (check, message) in &outcome.failures {
            self.save_scenario(&format!("{check}-{seed}"), message, &scenario)?;
        }
        for check in checks_to_shrink {
            let (smallest, message) =
                self.shrink_failure(&scenario, check, &outcome.failures[check])?;
            self.save_scenario(&format!("{check}-{seed}-shrunk"), &message, &smallest)?;
        }
        Ok(())
    }

    /// Returns the smallest scenario found that still fails `check`, and its violation.
    fn shrink_failure(
        &self,
        scenario: &Scenario,
        check: &str,
        message: &str,
    ) -> Result<(Scenario, String)> {
        let mut last_message = Ok(message.to_owned());
        let smallest = shrink_scenario(scenario, |candidate| {
            if last_message.is_err() {
                return false;
            }
            let failure =
                (self.play_scenario)(candidate).map(|mut outcome| outcome.failures.remove(check));
            failure
                .transpose()
                .map(|result| last_message = result)
                .is_some()
        });
        Ok((smallest, last_message?))
    }

    fn save_scenario(&self, name: &str, message: &str, scenario: &Scenario) -> Result<()> {
        let path = self.output_directory.join(format!("{name}.toml"));
        let text = format!(
            "# {}\n{}",
            message.replace(char::is_control, " "),
            scenario.to_toml()
        );
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }
}
