//! One module per promise. `docs/guarantees.md` states each in full.

pub mod agreement;
mod askers;
pub mod audio_playout;
pub mod choice;
pub mod control_budget;
mod duties;
pub mod file_transfer;
pub mod floor_progress;
pub mod floor_stability;
pub mod frame_integrity;
pub mod isolation;
pub mod late_join;
pub mod media_continuity;
pub mod poll_tally;
pub mod questions;
pub mod resumption;
pub mod retention;
mod returns;
pub mod screen_freshness;
pub mod seminars;
pub mod silent_receivers;
pub mod single_sender;
mod stale_presenters;
pub mod state_sync;
pub mod transcoding;
