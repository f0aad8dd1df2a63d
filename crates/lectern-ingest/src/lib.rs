//! Raw pictures and sound from streams, capture devices and media files.
//!
//! An ffmpeg child process receives and decodes a [`Location`]. An [`Ingest`] supervises it, maps
//! its timestamps to the station's clock and delivers the media to a [`Sink`].

mod arguments;
mod change_filter;
mod conversion;
mod decoder;
mod error;
mod location;
mod log;
mod pacer;
mod process;
mod shared;
mod supervisor;
mod timeline;
mod transport_stream;
mod udp;

use std::sync::Arc;

use lectern_picture::Picture;
use lectern_types::{LocalTime, MediaKind};

pub use error::IngestError;
pub use location::Location;
pub use log::{FrameHeader, LogParser};
pub use process::check_location;
pub use supervisor::Ingest;
pub use transport_stream::FrameFlusher;

/// The receiver of an [`Ingest`]'s media. Its methods are called on several threads and must not block.
pub trait Sink: Send + Sync {
    /// Reads the clock of all capture times.
    fn read_time(&self) -> LocalTime;

    /// Takes a camera picture, or a changed screen picture. `capture_time` is not in the future.
    fn push_picture(&self, kind: MediaKind, capture_time: LocalTime, picture: Arc<Picture>);

    /// Takes mono samples at 48 kHz. `capture_time` is that of the first, and usually in the future.
    fn push_samples(&self, capture_time: LocalTime, samples: &[f32]);
}
