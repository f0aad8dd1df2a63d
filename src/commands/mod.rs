//! One module per subcommand, each with its `Arguments` and `run_command`.

mod client;
mod completions;
mod export;
mod export_worker;
mod keygen;
#[cfg(feature = "lab")]
mod lab;
mod manual;
mod render_deck;
mod send;
mod station;
mod status;
mod supervise;

use std::process::ExitCode;

use crate::output::Log;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new network key
    Keygen(Box<keygen::Arguments>),
    /// Run one station
    Station(Box<station::Arguments>),
    /// Show the state of a running station and diagnose its link
    Status(Box<status::Arguments>),
    /// Send a file to every station, through a running one
    Send(Box<send::Arguments>),
    /// Make one MP4 video of a recorded seminar
    Export(Box<export::Arguments>),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(lab::Command),
    /// Print a completion script for a shell
    Completions(completions::Arguments),
    /// Write the man pages
    Manual(manual::Arguments),
    /// Render a deck for the station that started this process
    #[command(name = lectern_deck::WORKER_SUBCOMMAND, hide = true)]
    RenderDeck(render_deck::Arguments),
    /// Make a video for the station that started this process
    #[command(name = lectern_export::WORKER_SUBCOMMAND, hide = true)]
    ExportWorker(export_worker::Arguments),
    /// End the station that started this process if it hangs
    #[command(name = lectern_station::SUPERVISOR_SUBCOMMAND, hide = true)]
    Supervise,
}

impl Command {
    /// Returns whether the command runs in real time until a signal ends it.
    pub fn is_service(&self) -> bool {
        match self {
            Self::Station(_) => true,
            #[cfg(feature = "lab")]
            Self::Lab(command) => command.is_service(),
            _ => false,
        }
    }

    pub fn run(self, log: &Log) -> anyhow::Result<ExitCode> {
        // A station first reads its configuration file, which may set the level.
        if !matches!(self, Self::Station(_)) {
            log.install_subscriber(None);
        }
        match self {
            Self::Keygen(arguments) => keygen::run_command(*arguments),
            Self::Station(arguments) => station::run_command(*arguments, log),
            Self::Status(arguments) => status::run_command(*arguments),
            Self::Send(arguments) => send::run_command(*arguments),
            Self::Export(arguments) => export::run_command(*arguments),
            #[cfg(feature = "lab")]
            Self::Lab(command) => command.run(log),
            Self::Completions(arguments) => completions::run_command(arguments),
            Self::Manual(arguments) => manual::run_command(arguments),
            Self::RenderDeck(arguments) => render_deck::run_command(arguments),
            Self::ExportWorker(arguments) => export_worker::run_command(arguments),
            Self::Supervise => supervise::run_command(),
        }
    }
}
