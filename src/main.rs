//! The `lectern` command line.

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;

/// Exit status for bad input or a failed set-up. Status 1 means that a promise was violated.
const EXIT_ERROR: u8 = 2;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    /// Least severe level to log: error, warn, info, debug or trace [default: info]
    #[arg(long, global = true, value_name = "LEVEL")]
    log_level: Option<tracing::Level>,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let log = output::Log::open(cli.log_level, cli.command.is_service());
    cli.command.run(&log).unwrap_or_else(|error| {
        log.print_error(&error);
        ExitCode::from(EXIT_ERROR)
    })
}
