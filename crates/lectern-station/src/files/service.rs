//! The state that the file threads share with clients.

use std::path::PathBuf;
use std::sync::Mutex;

use lectern_files::{DEFAULT_QUOTA_BYTES, StoreView};

use super::outgoing::Outgoing;
use crate::disk::DiskMonitor;
use crate::{ProblemKind, StationOptions};

pub(crate) struct FileService {
    pub(super) directory: Option<PathBuf>,
    pub quota_bytes: u64,
    /// Watches `directory`.
    pub monitor: DiskMonitor,
    /// Says that the disk of `directory` is not mounted.
    pub mount_problem: Mutex<Option<String>>,
    pub(super) store_view: Mutex<StoreView>,
    pub(super) outgoing: Mutex<Outgoing>,
}

impl FileService {
    pub fn new(options: &StationOptions) -> Self {
        let directory = options.files_directory.clone();
        let path = directory.clone().unwrap_or_default();
        let context = format!("cannot use the files directory {path:?}");
        Self {
            directory,
            quota_bytes: (options.files_quota_mib).map_or(DEFAULT_QUOTA_BYTES, |mib| mib << 20),
            monitor: DiskMonitor::new(ProblemKind::Files, context),
            mount_problem: Mutex::default(),
            store_view: Mutex::default(),
            outgoing: Mutex::default(),
        }
    }
}
