//! Crash-safe storage of a lesson's logs, and its Matroska files.
//!
//! A station writes the logs through [`LogFiles`]. The [`Recorder`]'s thread makes them durable, and
//! projects each turn into Matroska files, which are valid after every write and are replaced when
//! repair has filled their gaps. [`read_summary`] and [`read_contents`] read such files, whichever
//! release wrote them.

mod bitstream;
mod chain;
mod checksum;
mod directory;
mod element;
mod event;
mod file;
mod logs;
mod manifest;
mod muxer;
mod projection;
mod reader;
mod recorder;
mod repeater;
mod skip_frame;
mod status;
mod store;
mod turn_files;
mod worker;

pub use directory::{is_invalid_path, probe_directory};
pub use element::Block;
pub use event::{Change, MIN_OUTAGE, RecordedEvent, RecordedId, Speaker};
pub use logs::removal::{LogUsage, measure_logs};
pub use logs::state::LogState;
pub use logs::{LOG_DIRECTORY_NAME, RECENT_TURN_AGE, StoredLog, TurnRanges, read_stored_logs};
pub use muxer::serialize_clip;
pub use reader::{
    ClockOffset, FileContents, FileSummary, ShownTitle, StoredFrame, is_unfinished, read_contents,
    read_file_id, read_summary,
};
pub use recorder::{RecordError, Recorder};
pub use skip_frame::is_skip_frame;
pub use status::RecordingStatus;
pub use store::{LogFiles, LogStore};
