//! `lectern manual`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for lectern.1 and one page per command
    output_directory: PathBuf,
}

pub fn run_command(Arguments { output_directory }: Arguments) -> anyhow::Result<ExitCode> {
    std::fs::create_dir_all(&output_directory)
        .and_then(|()| clap_mangen::generate_to(crate::Cli::command(), &output_directory))
        .with_context(|| format!("cannot write the man pages to {output_directory:?}"))?;
    Ok(ExitCode::SUCCESS)
}
