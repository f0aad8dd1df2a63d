//! Keeps an uploaded deck, and the position in a deck, through a restart.
//!
//! Each deck has a private subdirectory of the state directory, which its station keeps locked.
//! Stations of one host can therefore share the state directory, even under one name.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::StationOptions;

/// A deck that has not been turned for this long belongs to an earlier seminar.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
const DIRECTORY_PREFIX: &str = "deck-";
const POSITION_FILE_NAME: &str = "position.json";

/// The content of [`POSITION_FILE_NAME`].
#[derive(Serialize, Deserialize)]
pub(super) struct SavedPosition {
    /// Identifies the station among those that share the state directory.
    pub station: String,
    pub path: PathBuf,
    pub name: String,
    pub page_index: usize,
    pub is_uploaded: bool,
}

pub(super) struct DeckStore {
    /// `None` if the user has no home directory.
    state_directory: Option<PathBuf>,
    pub station: String,
}

impl DeckStore {
    pub fn new(options: &StationOptions) -> Self {
        let key_file = options
            .key_file
            .as_deref()
            .and_then(|path| path.canonicalize().ok());
        Self {
            state_directory: options.find_state_directory(),
            station: format!(
                "{:?} with {:?}",
                options.name.as_deref().unwrap_or_default(),
                key_file.unwrap_or_default()
            ),
        }
    }

    pub fn create_directory(&self) -> Result<DeckDirectory> {
        let parent = (self.state_directory.as_deref())
            .context("this user has no home directory; set --state-directory")?;
        self.list_recent_directories();
        fs::create_dir_all(parent)
            .and_then(|()| {
                tempfile::Builder::new()
                    .prefix(DIRECTORY_PREFIX)
                    .permissions(fs::Permissions::from_mode(0o700))
                    .tempdir_in(parent)
            })
            .and_then(|directory| DeckDirectory::lock(directory.keep(), false))
            .with_context(|| format!("cannot store the deck in {parent:?} (--state-directory)"))
    }

    /// Returns this station's newest saved deck that no running station uses.
    pub fn find_saved_deck(&self) -> Option<(DeckDirectory, SavedPosition)> {
        self.list_recent_directories().into_iter().find_map(|path| {
            let text = fs::read(path.join(POSITION_FILE_NAME)).ok()?;
            let position = serde_json::from_slice(&text).ok();
            let position =
                position.filter(|position: &SavedPosition| position.station == self.station)?;
            Some((DeckDirectory::lock(path, true).ok()?, position))
        })
    }

    /// Lists the deck directories, newest first, and removes the unused ones above [`MAX_AGE`].
    fn list_recent_directories(&self) -> Vec<PathBuf> {
        let entries = self
            .state_directory
            .iter()
            .flat_map(fs::read_dir)
            .flatten()
            .flatten();
        let mut directories: Vec<(Duration, PathBuf)> = entries
            .filter(|entry| {
                entry
                    .file_name()
                    .to_string_lossy()
                    .starts_with(DIRECTORY_PREFIX)
            })
            .filter(|entry| entry.path().join(LOCK_FILE_NAME).is_file())
            .filter_map(|entry| {
                let age = entry.metadata().ok()?.modified().ok()?.elapsed();
                Some((age.unwrap_or_default(), entry.path()))
            })
            .collect();
        for (_, path) in directories.extract_if(.., |(age, _)| *age > MAX_AGE) {
            drop(DeckDirectory::lock(path, false));
        }
        directories.sort();
        directories.into_iter().map(|(_, path)| path).collect()
    }
}

/// Also marks a directory as Lectern's, so that no other is ever removed.
const LOCK_FILE_NAME: &str = "lectern.lock";

/// A locked directory, which is removed when it is dropped unless it is to be kept.
pub(crate) struct DeckDirectory {
    path: PathBuf,
    is_kept: AtomicBool,
    _lock: File,
}

impl DeckDirectory {
    fn lock(path: PathBuf, is_kept: bool) -> std::io::Result<Self> {
        let lock = File::create(path.join(LOCK_FILE_NAME))?;
        lock.try_lock()?;
        Ok(Self {
            path,
            is_kept: is_kept.into(),
            _lock: lock,
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Replaces the saved position atomically, and keeps the directory from now on.
    pub(super) fn save_position(&self, position: &SavedPosition) -> Result<()> {
        let file = tempfile::NamedTempFile::new_in(&self.path)?;
        fs::write(&file, serde_json::to_vec(position)?)?;
        file.persist(self.path.join(POSITION_FILE_NAME))?;
        self.is_kept.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Makes a restart ignore the directory, and has it removed when its last user drops it.
    pub(super) fn discard(&self) {
        self.is_kept.store(false, Ordering::Relaxed);
        _ = fs::remove_file(self.path.join(POSITION_FILE_NAME));
    }
}

impl Drop for DeckDirectory {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            _ = fs::remove_dir_all(&self.path);
        }
    }
}
