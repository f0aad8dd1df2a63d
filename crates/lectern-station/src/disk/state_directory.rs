//! The directory in which a station keeps what outlasts its process.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use lectern_wire::KeyRing;

use super::station_directory::{StationDirectory, hash_text};
use super::{DiskMonitor, spawn_disk_thread};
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
    name: String,
    /// What else identifies the station, which outlasts a move or a replacement of its key file.
    aliases: Mutex<Vec<String>>,
    /// The subdirectory of the station's [`super::StateFile`]s.
    station_directory: Mutex<StationDirectory>,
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
        let name = options.name.clone().unwrap_or_default();
        let station_id = format!("{name:?} with {:?}", key_file.unwrap_or_default());
        let key_option = (options.key_file.as_deref()).map(std::path::absolute);
        let key_option = key_option.and_then(Result::ok).unwrap_or_default();
        Self(Arc::new(Inner {
            path,
            monitor: DiskMonitor::new(ProblemKind::StateDirectory, context),
            aliases: Mutex::new(vec![hash_text(&format!("{name:?} with {key_option:?}"))]),
            name,
            station_directory: Mutex::new(StationDirectory::new(&station_id)),
            station_id,
            completion_handler: OnceLock::new(),
        }))
    }

    /// Lets a later process of the same name that has one of `keys` find this station's files.
    pub fn add_key_aliases(&self, keys: &KeyRing) {
        let mut aliases = lock_mutex(&self.0.aliases);
        for key in std::iter::once(&keys.send_key).chain(&keys.additional_keys) {
            let alias = hash_text(&format!("{:?} with key {}", self.0.name, key.to_hex()));
            if !aliases.contains(&alias) {
                aliases.push(alias);
            }
        }
    }

    pub fn get_path(&self) -> io::Result<&Path> {
        let cause = "this user has no home directory; set --state-directory";
        (self.0.path.as_deref()).ok_or_else(|| io::Error::new(ErrorKind::NotFound, cause))
    }

    /// Returns what tells this station from the others that share the directory.
    pub fn get_station_id(&self) -> &str {
        &self.0.station_id
    }

    /// Returns hashes of which any one identifies this station, even if its ID has changed.
    pub fn list_aliases(&self) -> Vec<String> {
        lock_mutex(&self.0.aliases).clone()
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

    /// See [`StationDirectory::announce_exit`]. It does not wait for the disk.
    pub fn announce_exit(&self) {
        let inner = self.0.clone();
        _ = spawn_disk_thread(move || lock_mutex(&inner.station_directory).announce_exit());
    }

    /// See [`StationDirectory::is_waiting_for_lock`]. It waits for the disk.
    pub fn is_waiting_for_lock(&self) -> bool {
        lock_mutex(&self.0.station_directory).is_waiting_for_lock()
    }

    /// See [`StationDirectory::lock_path`].
    pub fn lock_station_directory(&self, may_create: bool) -> io::Result<PathBuf> {
        let aliases = self.list_aliases();
        lock_mutex(&self.0.station_directory).lock_path(self.get_path()?, &aliases, may_create)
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

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}
