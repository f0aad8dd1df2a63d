//! Crash-safe recording of a seminar without re-encoding.
//!
//! Each grant becomes one Matroska file, which is valid after every write.

mod bitstream;
mod directory;
mod file;
mod matroska;
mod recorder;
mod recording;
mod repeater;
mod skip_frame;
mod status;
mod writer;

pub use recorder::{RecordError, Recorder};
pub use status::RecordingStatus;
