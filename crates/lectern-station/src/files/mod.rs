//! Sends and stores files. Each direction has a thread that moves packet bodies between the protocol
//! and the disk, and that exists only once it is needed.

mod receiving;
mod sending;
mod upload;

use std::fs::File;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use lectern_files::{DEFAULT_QUOTA_BYTES, IncomingFile, ReceivedFile, StoreView};
use serde::{Deserialize, Serialize};

pub(crate) use receiving::start_receiving;
use sending::Outgoing;
pub use sending::{OutgoingFile, OutgoingState};
pub use upload::FileUpload;

use crate::{StationError, StationHandle, StationOptions};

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
}

pub(crate) struct FileService {
    directory: Option<PathBuf>,
    quota_bytes: u64,
    spool_directory: Option<PathBuf>,
    store_view: Mutex<StoreView>,
    outgoing: Mutex<Outgoing>,
}

impl FileService {
    pub fn new(options: &StationOptions) -> Self {
        Self {
            directory: options.files_directory.clone(),
            quota_bytes: (options.files_quota_mib).map_or(DEFAULT_QUOTA_BYTES, |mib| mib << 20),
            spool_directory: options.find_state_directory(),
            store_view: Mutex::default(),
            outgoing: Mutex::default(),
        }
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with this lock")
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
        let directory = (service.directory.as_ref())
            .filter(|_| received.iter().any(|file| file.name == name))
            .ok_or_else(|| StationError::NotFound(format!("no received file is named {name:?}")))?;
        File::open(directory.join(name))
            .map_err(|error| StationError::NotFound(format!("cannot open {name:?}: {error}")))
    }
}
