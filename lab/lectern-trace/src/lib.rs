//! The scenario format and the logs that make up the evidence of a run.
//!
//! Every time in a log is on the observer clock: see [`Micros`].

mod bus;
mod clock;
mod digest;
mod evidence;
mod json;
mod log;
mod observer;
mod runner;
pub mod scenario;
mod station;

pub use bus::*;
pub use clock::*;
pub use digest::*;
pub use evidence::*;
pub use json::*;
pub use log::*;
pub use observer::*;
pub use runner::*;
pub use station::*;

/// The index of a station in its scenario.
pub type StationIndex = u32;
