//! `lectern simulate`.

use std::process::ExitCode;

use anyhow::Context;
use lectern_harness::{Progress, claim_output_directory};
use lectern_sim::{SimulationConfig, simulate_scenario};

pub use super::run::ScenarioArguments as Arguments;

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let run = arguments.load_config()?;
    let directory = &run.output_directory;
    let _lock = claim_output_directory(directory, &run.scenario_path, &run.scenario)
        .with_context(|| format!("cannot use output directory {}", directory.display()))?;
    let config = SimulationConfig {
        title: &run
            .scenario_path
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy(),
        output_directory: Some(directory),
    };
    let mut progress = Progress::new(run.scenario.duration);
    simulate_scenario(&run.scenario, config, move |elapsed| {
        progress.show_elapsed(elapsed)
    })?;
    Ok(super::check::print_report(&lectern_check::check_directory(
        directory,
    )?))
}
