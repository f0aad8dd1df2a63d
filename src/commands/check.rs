//! `lectern check`.

use std::path::PathBuf;
use std::process::ExitCode;

use lectern_check::Report;

#[derive(clap::Args)]
pub struct Arguments {
    /// Output directory of `lectern run` or `lectern simulate`; its reports are written again
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let report = lectern_check::check_directory(&arguments.directory)?;
    Ok(print_report(&report))
}

/// Prints the summary of `report` and returns the exit status for its verdict.
pub fn print_report(report: &Report) -> ExitCode {
    println!("{report}");
    if report.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
