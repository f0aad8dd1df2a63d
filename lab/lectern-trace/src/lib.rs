//! The scenario format and the logs that make up the evidence of a run.
//!
//! Every time in a log is on the observer clock: see [`Micros`].

mod bus;
mod clock;
mod digest;
mod evidence;
mod file_observer;
mod json;
mod lesson;
mod log;
mod observer;
mod runner;
pub mod scenario;
mod station;

pub use bus::*;
pub use clock::*;
pub use digest::*;
pub use evidence::*;
pub use file_observer::*;
pub use json::*;
pub use lesson::*;
pub use log::*;
pub use observer::*;
pub use runner::*;
pub use scenario::LinkFault;
pub use station::*;

/// The index of a station in its scenario.
pub type StationIndex = u32;
