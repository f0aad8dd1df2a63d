//! Station daemon: sockets, clock, media inputs and outputs.

mod error;
mod handle;
mod status;
#[allow(dead_code)]
mod views;

pub use error::StationError;
pub use handle::{CaptureInput, ScreenUpdate, StationHandle};
pub use status::{Problem, ProblemKind, StationInfo, StationStatus};
pub use views::Subscription;
