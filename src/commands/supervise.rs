//! `lectern supervise`, the process that a station starts under a service with a watchdog.

use std::process::ExitCode;

pub fn run_command() -> anyhow::Result<ExitCode> {
    lectern_station::run_supervisor()?;
    Ok(ExitCode::SUCCESS)
}
