//! The files directory: the whole files under their own names, and a hidden directory for the rest.
//!
//! Only a file with a [`Marker`] of the same name and content was received. Whatever else the
//! directory holds is neither listed nor served.

use std::collections::HashMap;
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lectern_wire::file::FileDescriptor;
use ring::digest::SHA256_OUTPUT_LEN;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::disk::{is_same_file, sync_directory};
use crate::hashing::HashQueue;
use crate::marker::{FileVersion, Marker, backdate_coarse_time, open_file};
use crate::names::{
    create_with_free_name, iter_numbered_names, list_name_forms, rename_without_replacing,
};
use crate::transfers::{TRANSFER_DIRECTORY, format_transfer_id};

const PARTIAL_DIRECTORY: &str = ".lectern/partial";
/// Has the marker of each received file, under its name.
pub const MARKER_DIRECTORY: &str = ".lectern/received";
/// 16 files of each of 150 stations can be on air at once.
const MAX_TRANSFER_COUNT: usize = 4096;
/// The search for a copy of a file ends after this many unused names.
const MAX_NUMBER_GAP_COUNT: usize = 16;

/// A file that is whole, verified and on the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedFile {
    /// The name in the files directory.
    pub name: String,
    /// The size.
    pub size_bytes: u64,
    /// The Unix time at which it was stored.
    pub time_s: i64,
    #[serde(skip)]
    marker: Marker,
}

impl ReceivedFile {
    /// Opens the file in the files `directory`, unless something else has taken its name or content.
    pub fn open(&self, directory: &Path) -> io::Result<File> {
        let file = open_file(&directory.join(&self.name))?;
        match FileVersion::new(&file.metadata()?) == self.marker.version {
            true => Ok(file),
            false => Err(io::Error::other(
                "it has changed, or is being compared with its hash again",
            )),
        }
    }
}

/// The result of [`FilesDirectory::adopt_copy`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopySearch {
    Adopted,
    Missing,
    /// A file of the same name and size has yet to be hashed.
    Pending,
}

pub(crate) struct FilesDirectory {
    pub path: PathBuf,
    /// The directory itself, locked against a second station.
    pub handle: File,
    /// The number of times that `handle` has been replaced.
    pub generation: u64,
    /// The hashes of the received files that a mount has hidden, until the store takes them.
    pub hidden_hashes: Vec<[u8; SHA256_OUTPUT_LEN]>,
    /// The received files, newest first.
    pub files: Arc<[ReceivedFile]>,
    /// The size of the files that have a marker, and are not in `files` until they are hashed again.
    pub unverified_bytes: u64,
    pub hashes: HashQueue,
}

impl FilesDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut directory = Self {
            path: std::path::absolute(path)?,
            handle: lock_directory(path)?,
            generation: 0,
            hidden_hashes: Vec::new(),
            files: Arc::default(),
            unverified_bytes: 0,
            hashes: HashQueue::default(),
        };
        directory.create_partial_directory()?;
        directory.scan_files()?;
        Ok(directory)
    }

    /// Returns the directory of the incomplete files, which a user may have removed.
    pub fn create_partial_directory(&mut self) -> io::Result<PathBuf> {
        self.create_subdirectory(PARTIAL_DIRECTORY)
    }

    /// Locks the files directory again if it has been removed, replaced or mounted over.
    pub fn follow_path(&mut self) -> io::Result<()> {
        if !is_same_file(&self.path, &self.handle) {
            let is_hidden = is_hidden_by_mount(&self.path, &self.handle);
            let old_handle = std::mem::replace(&mut self.handle, lock_directory(&self.path)?);
            let old_path = get_descriptor_path(&old_handle);
            let files = self.files.iter();
            let hidden_files = files.filter(|file| is_hidden && old_path.join(&file.name).exists());
            (self.hidden_hashes).extend(hidden_files.map(|file| file.marker.hash));
            self.generation += 1;
            // A file of the same name in this directory has its own marker.
            self.files = Arc::default();
            self.hashes = HashQueue::default();
        }
        Ok(())
    }

    fn create_subdirectory(&mut self, relative_path: &str) -> io::Result<PathBuf> {
        self.follow_path()?;
        let path = self.path.join(relative_path);
        if !path.is_dir() {
            fs::create_dir_all(&path)?;
            path.ancestors()
                .skip(1)
                .take(2)
                .try_for_each(sync_directory)?;
        }
        Ok(path)
    }

    /// Updates `files`, and queues the files that must be hashed. It reads no file's content.
    ///
    /// A marker outlives its file, which a restore or its user may bring back.
    pub fn scan_files(&mut self) -> io::Result<()> {
        let marker_directory = self.create_subdirectory(MARKER_DIRECTORY)?;
        let old_files = self.files.clone();
        let markers: HashMap<_, _> = (old_files.iter())
            .map(|file| (&file.name, &file.marker))
            .collect();
        let mut files = Vec::new();
        self.unverified_bytes = 0;
        for entry in marker_directory.read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            // No marker has such a name, but the temporary file of a restore does.
            if name.starts_with('.') {
                continue;
            }
            let metadata = match self.path.join(&name).symlink_metadata() {
                Ok(metadata) if metadata.is_file() => metadata,
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {
                    // An empty marker would accept any later file of this name.
                    if entry.metadata()?.len() == 0 {
                        fs::remove_file(entry.path())?;
                    }
                    continue;
                }
            };
            let expected = match markers.get(&name) {
                Some(&marker) => Some(marker.clone()),
                None => match fs::read(entry.path()) {
                    // The file is listed again once its user makes the marker readable.
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
                    result => Marker::parse(&result?),
                },
            };
            if let Some(marker) = self.verify_file(&name, &metadata, expected) {
                files.push(ReceivedFile {
                    name,
                    size_bytes: metadata.len(),
                    time_s: metadata.mtime(),
                    marker,
                });
            }
        }
        files.sort_by(|left, right| (right.time_s, &left.name).cmp(&(left.time_s, &right.name)));
        self.files = files.into();
        Ok(())
    }

    /// Returns the marker of the file `name` once it is known to have the content of `expected`, if any.
    fn verify_file(
        &mut self,
        name: &str,
        metadata: &Metadata,
        expected: Option<Marker>,
    ) -> Option<Marker> {
        let version = FileVersion::new(metadata);
        match &expected {
            Some(marker) if marker.version == version => return expected,
            Some(marker) if !marker.version.has_size(metadata.len()) => return None,
            // A backup, another disk or new permissions change the version but not the content.
            _ => {}
        }
        let Some(result) = self.hashes.poll_marker(&self.path.join(name), version) else {
            self.unverified_bytes += metadata.len();
            return None;
        };
        let marker = result.as_ref().ok()?.clone();
        if expected.is_some_and(|expected| expected.hash != marker.hash) {
            return None;
        }
        // On a full disk the file is still served, and is hashed again after a restart.
        _ = self.write_marker(name, &marker);
        Some(marker)
    }

    /// Returns whether a received file of any name has the content of `descriptor`.
    pub fn has_content(&self, descriptor: &FileDescriptor) -> bool {
        (self.files.iter()).any(|file| file.marker.hash == descriptor.hash)
    }

    /// Returns whether this transfer has been stored, even if its user has removed the file since.
    pub fn has_transfer(&self, descriptor: &FileDescriptor) -> io::Result<bool> {
        let directory = self.path.join(TRANSFER_DIRECTORY);
        directory.join(format_transfer_id(descriptor)).try_exists()
    }

    fn record_transfer(&mut self, descriptor: &FileDescriptor) -> io::Result<()> {
        let directory = self.create_subdirectory(TRANSFER_DIRECTORY)?;
        let mut entries = directory.read_dir()?.collect::<io::Result<Vec<_>>>()?;
        if entries.len() >= MAX_TRANSFER_COUNT {
            entries.sort_by_cached_key(|entry| entry.metadata().ok().map(|stats| stats.mtime()));
            fs::remove_file(entries[0].path())?;
        }
        File::create(directory.join(format_transfer_id(descriptor)))?;
        sync_directory(&directory)
    }

    /// Looks for the file under each form of its name, and marks it.
    pub fn adopt_copy(&mut self, descriptor: &FileDescriptor) -> io::Result<CopySearch> {
        let mut search = CopySearch::Missing;
        for form in list_name_forms(&descriptor.name) {
            match self.adopt_numbered_copy(&form, descriptor)? {
                CopySearch::Adopted => return Ok(CopySearch::Adopted),
                CopySearch::Pending => search = CopySearch::Pending,
                CopySearch::Missing => {}
            }
        }
        Ok(search)
    }

    fn adopt_numbered_copy(
        &mut self,
        form: &str,
        descriptor: &FileDescriptor,
    ) -> io::Result<CopySearch> {
        let mut search = CopySearch::Missing;
        // A user may have removed any of the received files with a lower number.
        let mut gap_count = 0;
        for name in iter_numbered_names(form) {
            let path = self.path.join(&name);
            let Ok(metadata) = path.symlink_metadata() else {
                gap_count += 1;
                if gap_count > MAX_NUMBER_GAP_COUNT {
                    break;
                }
                continue;
            };
            if !metadata.is_file() || metadata.len() != descriptor.size_bytes {
                continue;
            }
            let version = FileVersion::new(&metadata);
            let mut files = self.files.iter();
            let listed_file =
                files.find(|file| file.name == name && file.marker.version == version);
            let marker = match listed_file {
                Some(file) => file.marker.clone(),
                None => match self.hashes.poll_marker(&path, version) {
                    Some(Ok(marker)) => marker.clone(),
                    Some(Err(_)) => continue,
                    None => {
                        self.hashes.prioritize_path(&path);
                        search = CopySearch::Pending;
                        continue;
                    }
                },
            };
            if marker.hash == descriptor.hash {
                self.mark_file(&name, &marker, descriptor)?;
                return Ok(CopySearch::Adopted);
            }
        }
        Ok(search)
    }

    /// Gives the synchronized `file` the first free form of its name, and returns that.
    pub fn add_file(
        &mut self,
        file: NamedTempFile,
        descriptor: &FileDescriptor,
    ) -> io::Result<String> {
        // Some FUSE drivers set a file's times when it is closed.
        let mut path = file.into_temp_path();
        backdate_coarse_time(&path);
        let name = create_with_free_name(&descriptor.name, |name| {
            rename_without_replacing(&path, &self.path.join(name))
        })?;
        path.disable_cleanup(true);
        let marker = Marker {
            hash: descriptor.hash,
            version: FileVersion::new(&self.path.join(&name).symlink_metadata()?),
        };
        // If case is ignored, a removed file's marker would keep its own spelling of the name.
        _ = fs::remove_file(self.path.join(MARKER_DIRECTORY).join(&name));
        self.mark_file(&name, &marker, descriptor).map(|()| name)
    }

    /// The file's entry is synchronized before its marker, and the marker before it is listed.
    fn mark_file(
        &mut self,
        name: &str,
        marker: &Marker,
        descriptor: &FileDescriptor,
    ) -> io::Result<()> {
        sync_directory(&self.path)?;
        self.write_marker(name, marker)?;
        // A removed file of this name may still be listed, with its own marker.
        let other_files = self.files.iter().filter(|file| file.name != name);
        self.files = other_files.cloned().collect();
        self.record_transfer(descriptor)?;
        self.scan_files()
    }

    fn write_marker(&mut self, name: &str, marker: &Marker) -> io::Result<()> {
        let marker_directory = self.create_subdirectory(MARKER_DIRECTORY)?;
        let new_path = self.create_partial_directory()?.join("marker");
        let mut file = File::create(&new_path)?;
        file.write_all(&marker.to_bytes())?;
        file.sync_data()?;
        drop(file);
        fs::rename(new_path, marker_directory.join(name))?;
        sync_directory(&marker_directory)
    }
}

impl Drop for FilesDirectory {
    fn drop(&mut self) {
        // A child process that is being spawned shares the handle, and would keep the lock.
        self.handle.unlock().ok();
    }
}

/// Returns a path that leads to `file` even if it has moved, or a mount has hidden it.
pub fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// Returns whether the open `directory`, which `path` no longer names, was neither moved nor removed.
fn is_hidden_by_mount(path: &Path, directory: &File) -> bool {
    let link = get_descriptor_path(directory);
    let real_path = fs::create_dir_all(path).and_then(|()| path.canonicalize());
    matches!((fs::read_link(link), real_path), (Ok(own_path), Ok(path)) if own_path == path)
}

fn lock_directory(path: &Path) -> io::Result<File> {
    fs::create_dir_all(path)?;
    let handle = File::open(path)?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another station uses it")),
        _ => Ok(handle),
    }
}
