//! `lectern export-worker`, the process that a station starts to make a video for its console.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// MP4 file to create
    output: PathBuf,
    /// Recordings of one seminar, in the order of their starts
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    lectern_export::run_worker(&arguments.output, &arguments.files)?;
    Ok(ExitCode::SUCCESS)
}
