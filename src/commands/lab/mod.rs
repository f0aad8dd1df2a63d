//! The subcommands of the test bench.

mod bus;
mod check;
mod demo;
mod explore;
mod generate_deck;
mod load;
mod pool;
mod relay;
mod run;
mod simulate;

use std::process::ExitCode;

use crate::output::Log;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a bus and a few stations that hold a seminar in rain
    Demo(Box<demo::Arguments>),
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
    /// Compute the metrics of several runs together
    Pool(Box<pool::Arguments>),
    /// Connect many viewers to a station, and report what they receive
    Load(Box<load::Arguments>),
    /// Write a PDF deck for tests
    GenerateDeck(Box<generate_deck::Arguments>),
}

impl Command {
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Demo(_) | Self::Bus(_) | Self::Relay(_))
    }

    pub fn run(self, log: &Log) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(arguments) => demo::run_command(*arguments),
            Self::Bus(arguments) => bus::run_command(*arguments, log),
            Self::Relay(arguments) => relay::run_command(*arguments, log),
            Self::Run(arguments) => run::run_command(*arguments),
            Self::Simulate(arguments) => simulate::run_command(*arguments),
            Self::Explore(arguments) => explore::run_command(*arguments),
            Self::Check(arguments) => check::run_command(*arguments),
            Self::GenerateDeck(arguments) => generate_deck::run_command(*arguments),
            Self::Load(arguments) => load::run_command(*arguments),
            Self::Pool(arguments) => pool::run_command(*arguments),
        }
    }
}
