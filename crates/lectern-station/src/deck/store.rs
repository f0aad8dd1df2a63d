//! Keeps an uploaded deck, and the position in a deck, through a restart.
//!
//! Each deck has a private subdirectory of the state directory, which its station keeps locked.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use lectern_deck::DeckSource;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::clock::read_boot_clock;
use crate::disk::{
    BOOT_ID, DiskWriter, HeldDirectory, StateDirectory, create_private_directory,
    default_if_missing, lock_directory, remove_durably, sync_parent, write_atomically,
};
use crate::{draw_random_bytes, lock_mutex};

/// A deck that has not been turned for this long belongs to an earlier seminar.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
const DIRECTORY_PREFIX: &str = "deck-";
const POSITION_FILE_NAME: &str = "position.json";
const UPLOAD_DIRECTORY_NAME: &str = "files";
/// Marks a directory as Lectern's, so that no other is ever removed.
const MARKER_FILE_NAME: &str = "lectern.lock";
const MAX_DISCARDED_ID_COUNT: usize = 16;

/// The decks that this process has discarded, newest first. An ID is random, so stations can share the list.
static DISCARDED_IDS: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// The content of [`POSITION_FILE_NAME`].
#[derive(Serialize, Deserialize)]
struct PositionFile<P> {
    #[serde(flatten)]
    position: P,
    /// The kernel's boot ID, and its `CLOCK_BOOTTIME` in microseconds at the write.
    boot_time: Option<(u32, i64)>,
    /// The IDs of the decks that had been closed or replaced, whose removal a crash may have interrupted.
    #[serde(default)]
    discarded_ids: Vec<String>,
}

/// A deck and its page.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedPosition {
    /// See [`StateDirectory::get_station_id`].
    pub station: String,
    /// See [`StateDirectory::list_aliases`].
    #[serde(default)]
    pub aliases: Vec<String>,
    pub path: PathBuf,
    pub name: String,
    pub page_index: usize,
    pub is_uploaded: bool,
    /// The page that was on air last, which stands in if page `page_index` fails.
    pub shown_index: Option<usize>,
    /// The path and the page index of the deck that returns when this upload is closed.
    pub covered_page: Option<(PathBuf, usize)>,
}

/// The content of a PDF file, which outlasts its disk.
pub(super) struct PdfSnapshot {
    pub source: DeckSource,
    pub write_time: SystemTime,
}

/// Returns this station's newest saved deck that no running station uses. It skips a copy of
/// `open_directory`, and waits for the disk.
///
/// Of the older decks, it discards those without an upload and those that a position names as
/// discarded. Age alone does not show that the user replaced an upload, which may be another disk's.
pub(super) fn find_saved_deck(
    state: &StateDirectory,
    open_directory: Option<&DeckDirectory>,
) -> Option<(DeckDirectory, SavedPosition)> {
    let aliases = state.list_aliases();
    let is_own = |position: &SavedPosition| {
        position.station == state.get_station_id()
            || (position.aliases.iter()).any(|alias| aliases.contains(alias))
    };
    let mut discarded_ids = Vec::new();
    let decks = list_recent_directories(state)
        .into_iter()
        .filter(|path| open_directory.is_none_or(|open| open.storage.path != *path))
        .filter_map(|path| {
            let file = read_position_file(&path).filter(|file| is_own(&file.position))?;
            let mut position = file.position;
            discarded_ids.extend(file.discarded_ids);
            let lock = lock_directory(&path).ok()??;
            if position.is_uploaded {
                // The state directory may have moved since the position was saved.
                let names = position.path.iter();
                let inner_names = names
                    .skip_while(|&name| Some(name) != path.file_name())
                    .skip(1);
                position.path = path.join(PathBuf::from_iter(inner_names));
            }
            let write_time = read_boot_clock() - read_age(&path)?.as_micros() as i64;
            let mut directory = DeckDirectory::from_path(state, path, Some(lock));
            directory.restored_position = Some((write_time, position.page_index));
            Some((directory, position))
        });
    let mut newest_deck = None;
    for (directory, position) in Vec::from_iter(decks) {
        if discarded_ids.contains(&directory.get_id())
            || newest_deck.is_some() && !position.is_uploaded
        {
            directory.discard();
        } else if newest_deck.is_none() {
            newest_deck = Some((directory, position));
        }
    }
    newest_deck
}

fn read_position_file(directory: &Path) -> Option<PositionFile<SavedPosition>> {
    serde_json::from_slice(&fs::read(directory.join(POSITION_FILE_NAME)).ok()?).ok()
}

/// Returns the time since the deck in `directory` was turned. It uses the wall clock only after a reboot.
fn read_age(directory: &Path) -> Option<Duration> {
    if let Some((boot_id, write_time)) =
        read_position_file(directory).and_then(|file| file.boot_time)
        && Some(boot_id) == *BOOT_ID
    {
        let age_micros = read_boot_clock().saturating_sub(write_time).max(0);
        return Some(Duration::from_micros(age_micros as u64));
    }
    let write_time = directory.metadata().ok()?.modified().ok()?;
    Some(write_time.elapsed().unwrap_or_default())
}

/// Lists the deck directories, newest first, and removes the unused ones above [`MAX_AGE`].
pub(super) fn list_recent_directories(state: &StateDirectory) -> Vec<PathBuf> {
    let entries = state.get_path().and_then(fs::read_dir);
    let mut directories: Vec<(Duration, PathBuf)> = (entries.into_iter().flatten().flatten())
        .filter(|entry| (entry.file_name().to_string_lossy()).starts_with(DIRECTORY_PREFIX))
        .filter(|entry| entry.path().join(MARKER_FILE_NAME).is_file())
        .filter_map(|entry| Some((read_age(&entry.path())?, entry.path())))
        .collect();
    for (_, path) in directories.extract_if(.., |(age, _)| *age > MAX_AGE) {
        if let Ok(Some(_lock)) = lock_directory(&path) {
            _ = fs::remove_dir_all(path);
        }
    }
    directories.sort();
    directories.into_iter().map(|(_, path)| path).collect()
}

/// The directory of one deck. It is removed when this is dropped, unless it holds a saved position.
///
/// Only [`Self::create`] and [`Self::is_missing`] wait for the disk.
pub(crate) struct DeckDirectory {
    storage: Arc<Storage>,
    writer: DiskWriter,
    is_kept: AtomicBool,
    /// The time on the boot clock and the page index of the position that an earlier process saved.
    restored_position: Option<(i64, usize)>,
    /// Whether another page than the restored one has been saved.
    is_turned: AtomicBool,
}

struct Storage {
    path: PathBuf,
    /// `None` until the directory exists.
    lock: Mutex<Option<HeldDirectory>>,
    /// The previous value of `lock`, if a mount has hidden it, until the new directory has a position.
    hidden_directory: Mutex<Option<HeldDirectory>>,
}

impl DeckDirectory {
    /// Chooses a new directory, which the first write creates.
    pub(super) fn new(state: &StateDirectory) -> anyhow::Result<Self> {
        let id = u64::from_le_bytes(draw_random_bytes()?);
        let path = state
            .get_path()?
            .join(format!("{DIRECTORY_PREFIX}{id:016x}"));
        Ok(Self::from_path(state, path, None))
    }

    fn from_path(state: &StateDirectory, path: PathBuf, lock: Option<File>) -> Self {
        Self {
            is_kept: lock.is_some().into(),
            restored_position: None,
            is_turned: false.into(),
            storage: Arc::new(Storage {
                path,
                lock: lock.map(HeldDirectory::new).into(),
                hidden_directory: Mutex::default(),
            }),
            writer: DiskWriter::new(state.clone()),
        }
    }

    /// Creates the directory, and [`Self::get_upload_path`] in it.
    pub(super) fn create(&self) -> io::Result<()> {
        self.storage.create_directory()?;
        fs::create_dir(self.get_upload_path())
    }

    /// Returns the random part of the directory's name, which outlasts a restart.
    pub(super) fn get_id(&self) -> String {
        let name = self.storage.path.file_name().unwrap_or_default();
        name.to_string_lossy().replace(DIRECTORY_PREFIX, "")
    }

    /// Returns the directory of the uploaded files.
    pub(super) fn get_upload_path(&self) -> PathBuf {
        self.storage.path.join(UPLOAD_DIRECTORY_NAME)
    }

    /// Returns whether this deck, now at `page_index`, is as it was restored, and was saved before `other`.
    pub(super) fn is_older(&self, page_index: usize, other: &Self) -> bool {
        let positions = self.restored_position.zip(other.restored_position);
        positions.is_some_and(|((time, index), (other_time, _))| {
            index == page_index && time < other_time
        })
    }

    /// Returns whether the directory is no longer at its path, as after a mount. Saving a position restores it.
    pub(super) fn is_missing(&self) -> bool {
        let marker_path = self.storage.path.join(MARKER_FILE_NAME);
        self.storage.is_created() && marker_path.try_exists().is_ok_and(|exists| !exists)
    }

    /// Replaces the saved position, and keeps the directory from now on.
    pub(super) fn save_position(&self, position: SavedPosition, snapshot: Option<PdfSnapshot>) {
        self.is_kept.store(true, Ordering::Relaxed);
        let storage = self.storage.clone();
        let restored = (self.restored_position).filter(|&(_, index)| index == position.page_index);
        let was_turned = (self.is_turned).fetch_or(restored.is_none(), Ordering::Relaxed);
        let turn_time = restored.filter(|_| !was_turned).map(|(time, _)| time);
        let discarded_ids = Vec::from(lock_mutex(&DISCARDED_IDS).clone());
        self.writer.submit_write(move || {
            storage.write_position(&position, snapshot.as_ref(), turn_time, &discarded_ids)
        });
    }

    /// Makes a restart ignore the directory, and has it removed when its last user drops it.
    pub fn discard(&self) {
        self.is_kept.store(false, Ordering::Relaxed);
        let mut discarded_ids = lock_mutex(&DISCARDED_IDS);
        discarded_ids.push_front(self.get_id());
        discarded_ids.truncate(MAX_DISCARDED_ID_COUNT);
        let storage = self.storage.clone();
        self.writer.submit_write(move || storage.remove_position());
    }
}

impl Drop for DeckDirectory {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            let storage = self.storage.clone();
            self.writer.submit_write(move || storage.remove_directory());
        }
    }
}

/// Empties `directory` if a mount hides it, because a later start before the mount would restore its deck.
fn remove_hidden_deck(directory: Option<&HeldDirectory>) {
    if let Some(path) = directory
        .filter(|held| held.is_safe_to_empty())
        .map(HeldDirectory::get_path)
    {
        // The file system under the mount point may be read-only.
        _ = remove_durably(&path.join(POSITION_FILE_NAME));
        _ = remove_durably(&path.join(MARKER_FILE_NAME));
        _ = fs::remove_dir_all(path.join(UPLOAD_DIRECTORY_NAME));
    }
}

impl Storage {
    fn is_created(&self) -> bool {
        lock_mutex(&self.lock).is_some()
    }

    fn create_directory(&self) -> io::Result<()> {
        let (mut lock, marker_path) = (lock_mutex(&self.lock), self.path.join(MARKER_FILE_NAME));
        if !marker_path.try_exists()? || lock.as_ref().is_some_and(HeldDirectory::is_hidden) {
            create_private_directory(&self.path)?;
            *lock_mutex(&self.hidden_directory) = lock.take().filter(HeldDirectory::is_hidden);
            *lock = lock_directory(&self.path)?.map(HeldDirectory::new);
            File::create(marker_path)?;
        }
        Ok(())
    }

    /// Copies the upload to `deck_path` if the directory is missing: from `snapshot`, or else from the locked directory.
    fn copy_missing_upload(
        &self,
        deck_path: &Path,
        snapshot: Option<&PdfSnapshot>,
    ) -> io::Result<()> {
        let lock = lock_mutex(&self.lock);
        let Some(handle) = lock.as_ref() else {
            return Ok(());
        };
        if self.path.join(MARKER_FILE_NAME).try_exists()? {
            return Ok(());
        }
        if let Some(PdfSnapshot { source, write_time }) = snapshot {
            return self.copy_file(source.open_snapshot()?, *write_time, deck_path);
        }
        let source = handle.get_path().join(UPLOAD_DIRECTORY_NAME);
        let entries = fs::read_dir(source).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(|error| {
            io::Error::other(format!(
                "the uploaded images must be uploaded again: {error}"
            ))
        })?;
        for entry in entries {
            let (file, write_time) = (File::open(entry.path())?, entry.metadata()?.modified()?);
            self.copy_file(file, write_time, &deck_path.join(entry.file_name()))?;
        }
        Ok(())
    }

    /// The copy keeps `write_time`, which is a part of the deck's revision.
    fn copy_file(&self, mut source: File, write_time: SystemTime, path: &Path) -> io::Result<()> {
        create_private_directory(&self.path)?;
        create_private_directory(&self.path.join(UPLOAD_DIRECTORY_NAME))?;
        let mut copy = NamedTempFile::new_in(&self.path)?;
        io::copy(&mut source, &mut copy)?;
        // A FAT disk that is mounted for another user refuses to set a time.
        _ = copy.as_file().set_modified(write_time);
        copy.persist(path)?;
        Ok(())
    }

    /// Uploaded files are synchronized before the first position, which makes a restart use them.
    ///
    /// A copy on another disk keeps `turn_time`, which is on the boot clock, so that it replaces no newer deck there.
    fn write_position(
        &self,
        position: &SavedPosition,
        snapshot: Option<&PdfSnapshot>,
        turn_time: Option<i64>,
        discarded_ids: &[String],
    ) -> io::Result<()> {
        if position.is_uploaded {
            self.copy_missing_upload(&position.path, snapshot)?;
        }
        self.create_directory()?;
        let path = self.path.join(POSITION_FILE_NAME);
        let upload_path = self.path.join(UPLOAD_DIRECTORY_NAME);
        let is_first_write = !path.try_exists()?;
        if is_first_write && upload_path.try_exists()? {
            for entry in upload_path.read_dir()? {
                File::open(entry?.path())?.sync_data()?;
            }
            File::open(upload_path)?.sync_all()?;
        }
        let (now, turn_time) = (read_boot_clock(), turn_time.filter(|_| is_first_write));
        let file = PositionFile {
            position,
            boot_time: BOOT_ID.map(|boot_id| (boot_id, turn_time.unwrap_or(now))),
            discarded_ids: discarded_ids.into(),
        };
        write_atomically(&path, &serde_json::to_vec(&file)?)?;
        if let Some(time) = turn_time {
            let age = Duration::from_micros((now - time).max(0) as u64);
            // This dates the deck after a reboot. A file system may refuse to set a time.
            _ = File::open(&self.path)?.set_modified(SystemTime::now() - age);
        }
        remove_hidden_deck(lock_mutex(&self.hidden_directory).take().as_ref());
        Ok(())
    }

    fn remove_position(&self) -> io::Result<()> {
        remove_hidden_deck(lock_mutex(&self.hidden_directory).take().as_ref());
        remove_hidden_deck(lock_mutex(&self.lock).as_ref());
        match self.is_created() {
            true => remove_durably(&self.path.join(POSITION_FILE_NAME)),
            false => Ok(()),
        }
    }

    fn remove_directory(&self) -> io::Result<()> {
        self.remove_position()?;
        match self.is_created() {
            true => default_if_missing(
                fs::remove_dir_all(&self.path).and_then(|()| sync_parent(&self.path)),
            ),
            false => Ok(()),
        }
    }
}
