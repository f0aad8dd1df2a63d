//! Plays scenarios in virtual time, and searches for random fault scenarios that break a promise.
//!
//! The simulator runs the station state machine and the channel model of real runs, and writes the
//! same evidence. A scenario and its seed determine every byte of that evidence.

mod cache;
mod clip;
mod deck;
mod disk;
pub mod explore;
mod files;
mod host;
mod lesson;
mod log_output;
mod player;
mod process;
mod replay;
mod simulation;
mod video_file;

pub use simulation::{SimulationConfig, simulate_scenario};
