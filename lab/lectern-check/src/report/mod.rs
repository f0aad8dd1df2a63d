//! The report of a run, as JSON, HTML and terminal text.

mod build;
mod chart;
mod faults;
mod html;
mod outages;
mod pool;
mod sources;
mod text;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use lectern_trace::StationIndex;
use lectern_types::Slot;
use serde::{Deserialize, Serialize};

pub(crate) use self::build::build_report;
pub use self::faults::{FaultEntry, FaultKind};
pub use self::outages::{OutageGroup, group_outages};
pub use self::pool::{Pool, PooledRun};
pub use self::sources::{Content, SourceSummary};
pub use crate::metrics::Metrics;
pub use crate::truth::RefusedAction;
use crate::{CheckError, OutageEntry, Samples, Tally, Violation};

/// The name of the JSON report in an output directory.
pub const JSON_REPORT_FILE_NAME: &str = "report.json";
/// The name of the HTML report in an output directory.
pub const HTML_REPORT_FILE_NAME: &str = "report.html";

/// The verdict on a run. Times are in seconds from time 0 of the scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Whether no promise and no validity check has a violation.
    pub passed: bool,
    /// The name of the scenario.
    pub title: String,
    /// The seed in effect.
    pub seed: u64,
    /// The checked time.
    pub duration_s: f64,
    /// Whether the run was in virtual time.
    pub is_simulated: bool,
    /// The number of stations in the scenario.
    pub station_count: u32,
    /// Whether the run ended before its scenario did.
    pub is_interrupted: bool,
    /// The promises that have no checked sample, and about which the run therefore says nothing.
    pub unexercised_promises: Vec<String>,
    /// One sentence for each promise and validity check.
    pub explanations: BTreeMap<String, String>,
    /// The sample counts of each promise.
    pub promises: BTreeMap<String, Tally>,
    /// The sample counts of each validity check.
    pub checks: BTreeMap<String, Tally>,
    /// The metrics over all stations and sources.
    pub metrics: Metrics,
    /// The reception metrics of each slot.
    pub slot_metrics: Vec<Metrics>,
    /// The metrics of each pair of screen and camera content.
    #[serde(default)]
    pub sources: Vec<SourceSummary>,
    /// The first 50 violations of each check, in time order.
    pub violations: Vec<Violation>,
    /// The later violations, up to the 10,000th of each check, in time order.
    #[serde(default)]
    pub further_violations: Vec<Violation>,
    /// The actions that stations refused.
    pub refused_actions: Vec<RefusedAction>,
    /// The holders of the slots and the presenter role, in time order.
    pub tenures: Vec<HolderEntry>,
    /// The scripted faults, in time order.
    pub faults: Vec<FaultEntry>,
    /// The long outages of recording stations, with their repair times.
    #[serde(default)]
    pub lesson_outages: Vec<OutageEntry>,
    /// The distributions behind the percentile metrics.
    pub distributions: BTreeMap<String, Distribution>,
    /// The samples that [`Pool`] combines.
    pub samples: Samples,
}

/// An unbroken time for which a station held a slot or the presenter role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HolderEntry {
    /// The slot, or `None` for the presenter role.
    pub slot: Option<Slot>,
    /// The holder.
    pub station: StationIndex,
    /// The holder's display name.
    pub name: String,
    /// When it became the holder.
    pub start_s: f64,
    /// The release, the end of the run, or 5 s into the holder's silence.
    pub end_s: f64,
}

/// A distribution of durations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    /// The number of samples.
    pub sample_count: u64,
    /// Pairs of a percentile and its value in milliseconds, in ascending order.
    pub percentiles_ms: Vec<(f64, f64)>,
}

impl Report {
    /// Returns the value of the metric `name`, if the run gave a sample.
    pub fn get_metric(&self, name: &str) -> Option<f64> {
        *self.metrics.get(name)?
    }

    /// Returns the names of the promises and validity checks that have violations.
    pub fn get_failed_checks(&self) -> Vec<&str> {
        let tallies = self.promises.iter().chain(&self.checks);
        tallies
            .filter(|(_, tally)| tally.violations > 0)
            .map(|(name, _)| name.as_str())
            .collect()
    }

    /// Returns the verdict in one line.
    pub fn describe_verdict(&self) -> String {
        let mut verdict = match (self.passed, self.unexercised_promises.len()) {
            (false, _) => format!("FAILED: {}", self.get_failed_checks().join(", ")),
            (true, 0) => "PASSED: every promise held".to_owned(),
            (true, count) => {
                let total = self.promises.len();
                format!("PASSED: {} of {total} promises held", total - count)
            }
        };
        if self.is_interrupted {
            verdict += &format!(". The run was interrupted after {:.1} s", self.duration_s);
        }
        if !self.unexercised_promises.is_empty() {
            verdict += &format!(". Not exercised: {}", self.unexercised_promises.join(", "));
        }
        verdict
    }

    /// Writes `report.json` and `report.html` to `directory`.
    pub fn save(&self, directory: &Path) -> Result<(), CheckError> {
        self.write_files(directory)
            .map_err(|error| CheckError::Report(directory.to_owned(), error))
    }

    fn write_files(&self, directory: &Path) -> io::Result<()> {
        fs::write(
            directory.join(JSON_REPORT_FILE_NAME),
            serde_json::to_string_pretty(self)? + "\n",
        )?;
        fs::write(
            directory.join(HTML_REPORT_FILE_NAME),
            html::render_page(self).into_string(),
        )
    }
}

/// Rounds each value to four decimal places.
fn round_metrics(mut metrics: Metrics) -> Metrics {
    for value in metrics.values_mut().flatten() {
        *value = (*value * 1e4).round() / 1e4;
    }
    metrics
}
