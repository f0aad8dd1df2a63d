//! `lectern keygen`.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// File to create with mode 0600; an existing file is never overwritten
    key_file: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    lectern_station::generate_key_file(&arguments.key_file)?;
    println!(
        "wrote a new network key to {}",
        arguments.key_file.display()
    );
    Ok(ExitCode::SUCCESS)
}
