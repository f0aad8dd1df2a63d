//! `lectern render-deck`, the worker process that a station starts for a deck.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// Added to the nice value of this process
    nice_increment: u8,
    /// A PDF file or a directory of images
    path: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    lectern_deck::run_worker(arguments.nice_increment, &arguments.path)?;
    Ok(ExitCode::SUCCESS)
}
