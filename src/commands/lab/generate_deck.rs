//! `lectern generate-deck`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use lectern_generator::{DeckKind, create_deck};

#[derive(clap::Args)]
pub struct Arguments {
    /// The content of the pages
    kind: DeckKind,
    /// The PDF file to write, which must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The number of pages
    #[arg(long, value_name = "N", default_value_t = 24, value_parser = clap::value_parser!(u16).range(1..))]
    page_count: u16,
    /// Selects the text and the pictures
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let pdf = create_deck(arguments.kind, arguments.seed, arguments.page_count.into());
    std::fs::File::create_new(&arguments.output)
        .and_then(|mut file| std::io::Write::write_all(&mut file, &pdf))
        .with_context(|| format!("cannot write {:?}", arguments.output))?;
    Ok(ExitCode::SUCCESS)
}
