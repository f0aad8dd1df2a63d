//! `lectern load`.

use std::io::Write;
use std::process::ExitCode;

pub type Arguments = lectern_load::LoadOptions;

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let report = lectern_load::run_load(&arguments)?;
    writeln!(std::io::stdout(), "{}", report.format_json())?;
    Ok(ExitCode::SUCCESS)
}
