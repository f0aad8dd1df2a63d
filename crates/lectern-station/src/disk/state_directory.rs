//! The directory in which a station keeps what outlasts its process.
//!
//! Stations of one host can share it, even under one name: each locks the subdirectories that it uses.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use super::DiskMonitor;
use crate::{ProblemKind, StationError, StationOptions, lock_mutex};

/// An upload is refused if the disk takes longer to start it.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub(crate) struct StateDirectory(Arc<Inner>);

struct Inner {
    /// `None` if the user has no home directory.
    path: Option<PathBuf>,
    station_id: String,
    monitor: DiskMonitor,
    /// The subdirectory of the station's [`super::StateFile`]s, and its lock.
    station_directory: Mutex<Option<(PathBuf, File)>>,
    completion_handler: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl StateDirectory {
    /// Does not touch the directory.
    pub fn new(options: &StationOptions) -> Self {
        let key_file = (options.key_file.as_deref()).and_then(|path| path.canonicalize().ok());
        let path = options.find_state_directory();
        let location = (path.as_ref()).map(|path| format!(" {path:?} (--state-directory)"));
        let context = format!(
            "cannot use the state directory{}",
            location.unwrap_or_default()
        );
        Self(Arc::new(Inner {
            path,
            station_id: format!(
                "{:?} with {:?}",
                options.name.as_deref().unwrap_or_default(),
                key_file.unwrap_or_default()
            ),
            monitor: DiskMonitor::new(ProblemKind::StateDirectory, context),
            station_directory: Mutex::default(),
            completion_handler: OnceLock::new(),
        }))
    }

    pub fn get_path(&self) -> io::Result<&Path> {
        let cause = "this user has no home directory; set --state-directory";
        (self.0.path.as_deref()).ok_or_else(|| io::Error::new(ErrorKind::NotFound, cause))
    }

    /// Returns what tells this station from the others that share the directory.
    pub fn get_station_id(&self) -> &str {
        &self.0.station_id
    }

    pub fn get_monitor(&self) -> &DiskMonitor {
        &self.0.monitor
    }

    /// Runs the first disk operation of an upload, so that a stalled disk refuses it in time.
    pub fn start_upload<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, StationError> {
        let result = self.0.monitor.run_with_timeout(UPLOAD_TIMEOUT, task);
        (result.unwrap_or_else(|error| Err(error.into())))
            .map_err(|error| StationError::Unavailable(self.0.monitor.describe_fault(error)))
    }

    /// Has `handler` called after each attempt of a read or a write, with no lock held.
    pub fn set_completion_handler(&self, handler: impl Fn() + Send + Sync + 'static) {
        _ = self.0.completion_handler.set(Box::new(handler));
    }

    pub(super) fn signal_completion(&self) {
        if let Some(handler) = self.0.completion_handler.get() {
            handler();
        }
    }

    /// Returns the first subdirectory for this station's ID that no other process has locked.
    ///
    /// If there is none, it is created if `may_create`, and the error is `NotFound` otherwise.
    pub(super) fn lock_station_directory(&self, may_create: bool) -> io::Result<PathBuf> {
        let mut directory = lock_mutex(&self.0.station_directory);
        if let Some((path, _)) = directory.as_ref().filter(|(path, _)| path.is_dir()) {
            return Ok(path.clone());
        }
        *directory = None;
        let digest = ring::digest::digest(&ring::digest::SHA256, self.get_station_id().as_bytes());
        let hash = u64::from_be_bytes(*digest.as_ref().first_chunk().expect("32 bytes"));
        for number in 1.. {
            let path = (self.get_path()?).join(format!("station-{hash:016x}-{number}"));
            if may_create {
                create_private_directory(&path)?;
            }
            if let Some(lock) = lock_directory(&path)? {
                return Ok(directory.insert((path, lock)).0.clone());
            }
        }
        unreachable!("the numbers never end")
    }
}

/// Creates the directory `path` for this user alone, unless it exists, so that it survives a power loss.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    (path.ancestors().take(missing_count)).try_for_each(sync_parent)
}

/// Returns `None` if another station has locked the directory at `path`.
pub(crate) fn lock_directory(path: &Path) -> io::Result<Option<File>> {
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(Some(directory)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Replaces the file at `path`, so that a power loss leaves either its old content or all of `content`.
pub(crate) fn write_atomically(path: &Path, content: &[u8]) -> io::Result<()> {
    let new_path = path.with_added_extension("new");
    let mut file = File::create(&new_path)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(new_path, path)?;
    sync_parent(path)
}

/// Removes the file at `path` if it exists, so that a power loss does not bring it back.
pub(crate) fn remove_durably(path: &Path) -> io::Result<()> {
    default_if_missing(fs::remove_file(path).and_then(|()| sync_parent(path)))
}

pub(crate) fn default_if_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}
