//! The parameters of a run.

use std::path::PathBuf;

use lectern_trace::scenario::Scenario;

/// The parameters of [`run_scenario`](crate::run_scenario).
#[derive(Clone, Debug)]
pub struct RunConfig {
    /// The `lectern` binary that runs the stations.
    pub program: PathBuf,
    /// The file from which `scenario` was read.
    pub scenario_path: PathBuf,
    /// The scenario, with the seed in effect.
    pub scenario: Scenario,
    /// Where the evidence is written.
    pub output_directory: PathBuf,
}
