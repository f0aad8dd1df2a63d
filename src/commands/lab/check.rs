//! `lectern check`.

use std::fs::File;
use std::io::{self, BufReader, BufWriter};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use lectern_check::Report;
use lectern_trace::LogError;

#[derive(clap::Args)]
pub struct Arguments {
    /// Output directory of `lectern run` or `lectern simulate`; its reports are written again
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Judge nothing, and print one log of DIR, such as bus.trace, as JSON Lines
    #[arg(long, value_name = "LOG")]
    dump: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(name) = arguments.dump {
        let path = arguments.directory.join(name);
        print_log(&path).with_context(|| format!("cannot print {}", path.display()))?;
        return Ok(ExitCode::SUCCESS);
    }
    let report = lectern_check::check_directory(&arguments.directory)?;
    Ok(print_report(&report))
}

fn print_log(path: &Path) -> Result<(), LogError> {
    let input = BufReader::new(File::open(path)?);
    match lectern_trace::write_json_lines(input, BufWriter::new(io::stdout().lock())) {
        Err(LogError::Io(error)) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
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
