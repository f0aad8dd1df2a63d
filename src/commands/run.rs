//! `lectern run`.

use std::path::PathBuf;
use std::process::ExitCode;

use lectern_harness::{RunConfig, run_scenario};
use lectern_trace::scenario::Scenario;

pub type Arguments = ScenarioArguments;

#[derive(clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file
    scenario: PathBuf,
    /// Directory for the evidence and the report. An earlier run in it is moved to previous-N
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Overrides the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

impl ScenarioArguments {
    pub fn load_config(self) -> anyhow::Result<RunConfig> {
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok(RunConfig {
            program: std::env::current_exe()?,
            scenario_path: self.scenario,
            scenario,
            output_directory: self.output,
        })
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.load_config()?;
    run_scenario(&config)?;
    tracing::info!(
        "checking the evidence in {}",
        config.output_directory.display()
    );
    let report = lectern_check::check_directory(&config.output_directory)?;
    Ok(super::check::print_report(&report))
}
