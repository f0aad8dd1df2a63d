//! The handle of a source that is being decoded.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use lectern_types::{MediaKind, MediaSet};

use crate::error::IngestError;
use crate::location::Location;
use crate::shared::Shared;
use crate::sink::Sink;
use crate::source::start_source;

/// A source that is being decoded. Dropping it ends its processes and its threads, without waiting.
pub struct Ingest(Arc<Shared>);

impl Ingest {
    /// Starts to deliver `media` from `location` to `sink`. Files and processes are opened on other threads.
    pub fn start(
        location: Location,
        media: MediaSet,
        sink: Arc<dyn Sink>,
    ) -> Result<Self, IngestError> {
        let ingest = Self(Arc::new(Shared::new(location, media, sink)));
        start_source(&ingest.0)?;
        Ok(ingest)
    }

    /// Delivers only `media` of a stream or a device from now on, and of a medium that was not being
    /// delivered only what arrives from now on. At the start, all media are selected.
    pub fn select_media(&self, media: MediaSet) {
        let location = &self.0.location;
        if !location.is_file() {
            let now = self.0.sink.read_time();
            for kind in MediaKind::ALL {
                (self.0.lock_selection(kind)).set_selected(
                    now,
                    media.contains(kind),
                    location.is_listener(),
                );
            }
        }
    }

    /// Describes why `kind` is not being delivered, or a failure of the last few seconds.
    pub fn get_problem(&self, kind: MediaKind) -> Option<String> {
        self.0.get_problem(kind)
    }

    /// Describes a failure of the last few seconds that concerns `kind`.
    pub fn get_failure(&self, kind: MediaKind) -> Option<String> {
        self.0.get_failure(kind.into())
    }

    /// Returns whether a live source has sent no frame of `kind` for a second.
    pub fn is_stalled(&self, kind: MediaKind) -> bool {
        self.0.is_stalled(kind)
    }
}

impl Drop for Ingest {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Relaxed);
    }
}
