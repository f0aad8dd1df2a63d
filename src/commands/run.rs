//! `lectern run`.

use std::path::PathBuf;
use std::process::ExitCode;

use lectern_harness::{RunConfig, run_scenario};
use lectern_trace::scenario::Scenario;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// Directory for the evidence and the report. An earlier run in it is moved to previous-N
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Overrides the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let config = RunConfig {
        program: std::env::current_exe()?,
        scenario_path: arguments.scenario,
        scenario,
        output_directory: arguments.output,
    };
    run_scenario(&config)?;
    tracing::info!(
        "checking the evidence in {}",
        config.output_directory.display()
    );
    let report = lectern_check::check_directory(&config.output_directory)?;
    Ok(super::check::print_report(&report))
}
