//! Crash-safe recording of a seminar without re-encoding.
//!
//! Each grant becomes one Matroska file, which is valid after every write. [`Recorder`] writes the
//! files, and [`read_summary`] and [`read_contents`] read them, whichever release wrote them.

mod bitstream;
mod chain;
mod checksum;
mod directory;
mod element;
mod event;
mod event_log;
mod file;
mod muxer;
mod queue;
mod reader;
mod recorder;
mod recording;
mod redating;
mod reorder;
mod repeater;
mod seminar_end;
mod skip_frame;
mod status;
mod stream_context;
mod wall_clock;
mod writer;

pub use directory::{is_invalid_path, probe_directory};
pub use element::Block;
pub use event::{Change, RecordedEvent, Speaker};
pub use event_log::MIN_OUTAGE;
pub use muxer::serialize_clip;
pub use reader::{
    FileContents, FileSummary, ShownTitle, StoredFrame, is_unfinished, read_contents, read_summary,
};
pub use recorder::{RecordError, Recorder};
pub use recording::MIN_BACKLOG_DURATION;
pub use skip_frame::is_skip_frame;
pub use status::RecordingStatus;
