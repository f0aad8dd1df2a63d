//! The metrics of several runs together.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use serde::Serialize;

use super::outages::{OutageGroup, group_outages, write_outage_table};
use super::text::{write_metrics, write_source_table};
use super::{Content, Metrics, Report, round_metrics};
use crate::metrics::Samples;
use crate::{CheckError, JSON_REPORT_FILE_NAME};

/// Metrics over the samples of several runs, as if they were one run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Pool {
    /// Whether every run passed.
    pub passed: bool,
    /// The runs, in the order given.
    pub runs: Vec<PooledRun>,
    /// Percentiles and means over all samples, and the extremes of any run.
    pub metrics: Metrics,
    /// The metrics of each pair of screen and camera content, and of each group, by label.
    pub sources: BTreeMap<String, Metrics>,
    /// The repair times of the long outages of all runs.
    pub lesson_outages: Vec<OutageGroup>,
}

/// One run of a [`Pool`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PooledRun {
    /// The name of the scenario.
    pub title: String,
    /// The seed in effect.
    pub seed: u64,
    /// The last line of its summary.
    pub verdict: String,
}

impl Pool {
    /// Pools `reports`.
    pub fn new(reports: &[Report]) -> Self {
        let mut samples = Samples::default();
        reports
            .iter()
            .for_each(|report| samples.merge(&report.samples));
        let mut metrics = samples.compute_metrics();
        let list_values = |name| {
            reports
                .iter()
                .filter_map(move |report| report.get_metric(name))
        };
        for name in ["agreement_max_ms", "control_percent_max"] {
            metrics.insert(name.to_owned(), list_values(name).reduce(f64::max));
        }
        let name = "screen_psnr_min_db";
        metrics.insert(name.to_owned(), list_values(name).reduce(f64::min));
        let runs = reports.iter().map(|report| PooledRun {
            title: report.title.clone(),
            seed: report.seed,
            verdict: report.describe_verdict(),
        });
        let contents = reports
            .iter()
            .flat_map(|report| &report.sources)
            .map(|source| &source.content);
        let sources = BTreeSet::from_iter(contents).into_iter().map(|content| {
            (
                content.to_string(),
                pool_sources(reports, |other| other == content),
            )
        });
        Self {
            sources: sources.collect(),
            lesson_outages: group_outages(reports.iter().flat_map(|report| &report.lesson_outages)),
            passed: reports.iter().all(|report| report.passed),
            runs: runs.collect(),
            metrics: round_metrics(metrics),
        }
    }

    /// Adds the metrics over those sources of `reports` whose screen or camera has `text` in its name.
    /// Returns whether there is any.
    pub fn add_group(&mut self, reports: &[Report], text: &str) -> bool {
        let metrics = pool_sources(reports, |content| {
            content.screen.contains(text) || content.camera.contains(text)
        });
        let has_sources = !metrics.is_empty();
        self.sources.insert(format!("group {text}"), metrics);
        has_sources
    }
}

fn pool_sources(reports: &[Report], is_selected: impl Fn(&Content) -> bool) -> Metrics {
    let mut samples = Samples::default();
    let sources = reports.iter().flat_map(|report| &report.sources);
    sources
        .filter(|source| is_selected(&source.content))
        .for_each(|source| samples.merge(&source.samples));
    round_metrics(samples.compute_metrics())
}

impl fmt::Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for PooledRun {
            title,
            seed,
            verdict,
        } in &self.runs
        {
            writeln!(formatter, "{title}, seed {seed}: {verdict}")?;
        }
        write_metrics(
            formatter,
            &format!("Metric over {} runs", self.runs.len()),
            &self.metrics,
        )?;
        write_source_table(formatter, &Vec::from_iter(&self.sources))?;
        write_outage_table(formatter, &self.lesson_outages)
    }
}

impl Report {
    /// Reads the report at `path`, which is a `report.json` file or the directory that has one.
    pub fn load(path: &Path) -> Result<Self, CheckError> {
        let path = if path.is_dir() {
            path.join(JSON_REPORT_FILE_NAME)
        } else {
            path.to_owned()
        };
        std::fs::read(&path)
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .map_err(|error| CheckError::SavedReport(path, error))
    }
}
