//! What clients can read of a station's files.

use std::fs::File;

use lectern_files::{IncomingFile, ReceivedFile};
use serde::{Deserialize, Serialize};

use super::outgoing::OutgoingFile;
use crate::{StationError, StationHandle, lock_mutex};

/// The state is serialized five times a second, so it lists only this many received files.
const MAX_LISTED_FILE_COUNT: usize = 500;

/// The files that a station sends and receives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesView {
    /// Whether the station has a files directory.
    pub storing: bool,
    /// The limit of `used_bytes`.
    pub quota_bytes: u64,
    /// The whole sizes of the received and the incomplete files.
    pub used_bytes: u64,
    /// This station's own files, oldest first.
    pub outgoing: Vec<OutgoingFile>,
    /// The files that are not stored yet.
    pub incoming: Vec<IncomingFile>,
    /// The newest received files, newest first.
    pub received: Vec<ReceivedFile>,
    /// The number of received files, including those that `received` omits.
    #[serde(default)]
    pub received_count: usize,
}

impl StationHandle {
    /// Returns the files that are being sent and received, and those that have been.
    pub fn get_files(&self) -> FilesView {
        let service = &self.0.files;
        let store = lock_mutex(&service.store_view).clone();
        FilesView {
            storing: service.directory.is_some(),
            quota_bytes: service.quota_bytes,
            used_bytes: store.used_bytes,
            outgoing: lock_mutex(&service.outgoing).list_files(),
            incoming: store.incoming,
            received_count: store.received.len(),
            received: Vec::from_iter(store.received.iter().take(MAX_LISTED_FILE_COUNT).cloned()),
        }
    }

    /// Returns whether this station requests or holds the floor only for its files.
    pub fn is_file_only(&self) -> bool {
        self.0.lock_driver().station.is_file_only()
    }

    /// Opens the received file `name`, and no other file of its directory. It waits for the disk.
    pub fn open_received_file(&self, name: &str) -> Result<File, StationError> {
        let service = &self.0.files;
        let received = lock_mutex(&service.store_view).received.clone();
        let (directory, file) = (service.directory.as_ref())
            .zip(received.iter().find(|file| file.name == name))
            .ok_or_else(|| StationError::NotFound(format!("no received file is named {name:?}")))?;
        service
            .monitor
            .run_operation(|| file.open(directory))
            .map_err(|error| StationError::NotFound(format!("cannot open {name:?}: {error}")))
    }
}
