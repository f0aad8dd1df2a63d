//! Crash-safe recording of a seminar without re-encoding.
//!
//! Each grant becomes one Matroska file, which is valid after every write.

mod bitstream;
mod file;
mod matroska;
mod recorder;
mod recording;
mod repeater;
mod skip_frame;

pub use recorder::{RecordError, Recorder, RecordingStatus};
