//! The state machine of one station.
//!
//! [`Station`] has no I/O, clock or hidden randomness, so the daemon and the simulator run the same code.

mod config;
mod echo_outliers;
mod files;
mod lesson;
mod link_monitor;
mod loss;
mod slot_receiver;
mod station;
mod uplink;

pub use config::StationConfig;
pub use files::{FileProgress, TransferCheckpoint, TransferId};
pub use lectern_media::{FrameError, MediaConfig, get_media_rates};
pub use station::{Checkpoint, CheckpointStore, PageFrame, Station};
