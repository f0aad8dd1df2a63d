//! `lectern load`.

use std::io::Write;
use std::process::ExitCode;

pub type Arguments = lectern_load::LoadOptions;

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let report = lectern_load::run_load(&arguments)?;
    writeln!(std::io::stdout(), "{}", report.format_json())?;
    let failure_count: usize = report.failure_counts.values().sum();
    anyhow::ensure!(
        failure_count == 0,
        "connections failed {failure_count} times, so the network or the station cannot serve that many viewers; failure_counts lists the causes"
    );
    Ok(ExitCode::SUCCESS)
}
