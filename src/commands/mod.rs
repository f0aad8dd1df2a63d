//! One module per subcommand, each with its `Arguments` and `run_command`.

mod bus;
mod check;
mod completions;
mod demo;
mod explore;
mod keygen;
mod manual;
mod relay;
mod run;
mod simulate;
mod station;
mod status;

use std::process::ExitCode;

use crate::output::Log;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a bus and a few stations that hold a seminar in rain
    Demo(Box<demo::Arguments>),
    /// Write a new network key
    Keygen(Box<keygen::Arguments>),
    /// Run one station
    Station(Box<station::Arguments>),
    /// Show the state of a running station and diagnose its link
    Status(Box<status::Arguments>),
    /// Run the channel emulator
    Bus(Box<bus::Arguments>),
    /// Extend the channel emulator to the stations of another host
    Relay(Box<relay::Arguments>),
    /// Play a scenario on real processes and check the promises
    Run(Box<run::Arguments>),
    /// Play a scenario in virtual time and check the promises
    Simulate(Box<simulate::Arguments>),
    /// Play random fault scenarios and shrink those that fail
    Explore(Box<explore::Arguments>),
    /// Judge saved evidence again
    Check(Box<check::Arguments>),
    /// Print a completion script for a shell
    Completions(completions::Arguments),
    /// Write the man pages
    Manual(manual::Arguments),
}

impl Command {
    /// Returns whether the command runs in real time until a signal ends it.
    pub fn is_service(&self) -> bool {
        matches!(
            self,
            Self::Demo(_) | Self::Station(_) | Self::Bus(_) | Self::Relay(_)
        )
    }

    pub fn run(self, log: &Log) -> anyhow::Result<ExitCode> {
        // A station first reads its configuration file, which may set the level.
        if !matches!(self, Self::Station(_)) {
            log.install_subscriber(None);
        }
        match self {
            Self::Demo(arguments) => demo::run_command(*arguments),
            Self::Keygen(arguments) => keygen::run_command(*arguments),
            Self::Station(arguments) => station::run_command(*arguments, log),
            Self::Status(arguments) => status::run_command(*arguments),
            Self::Bus(arguments) => bus::run_command(*arguments, log),
            Self::Relay(arguments) => relay::run_command(*arguments, log),
            Self::Run(arguments) => run::run_command(*arguments),
            Self::Simulate(arguments) => simulate::run_command(*arguments),
            Self::Explore(arguments) => explore::run_command(*arguments),
            Self::Check(arguments) => check::run_command(*arguments),
            Self::Completions(arguments) => completions::run_command(arguments),
            Self::Manual(arguments) => manual::run_command(arguments),
        }
    }
}
