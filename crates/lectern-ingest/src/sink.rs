//! The consumer of decoded media.

use std::sync::Arc;

use lectern_picture::Picture;
use lectern_types::{LocalTime, MediaKind};

/// The receiver of an [`Ingest`](crate::Ingest)'s media. Its methods are called on several threads and must not block.
pub trait Sink: Send + Sync {
    /// Reads the clock of all capture times.
    fn read_time(&self) -> LocalTime;

    /// Takes a camera picture, or a changed screen picture. `capture_time` is not in the future.
    fn push_picture(&self, kind: MediaKind, capture_time: LocalTime, picture: Arc<Picture>);

    /// Takes mono samples at 48 kHz. `capture_time` is that of the first, and usually in the future.
    fn push_samples(&self, capture_time: LocalTime, samples: &[f32]);
}
