//! The files directory: the whole files under their own names, and a hidden directory for the rest.
//!
//! Only a file with a [`Marker`] of the same name and content was received. Whatever else the
//! directory holds is neither listed nor served.

use std::collections::HashMap;
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lectern_wire::file::FileDescriptor;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::disk::{is_same_file, sync_directory};
use crate::marker::{FileVersion, Marker, open_file};

const PARTIAL_DIRECTORY: &str = ".lectern/partial";
const MARKER_DIRECTORY: &str = ".lectern/received";
/// Has an empty file for each transfer that has been stored.
const TRANSFER_DIRECTORY: &str = ".lectern/transfers";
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
            false => Err(io::Error::other("it has changed since it was received")),
        }
    }
}

pub(crate) struct FilesDirectory {
    pub path: PathBuf,
    /// The directory itself, locked against a second station.
    pub handle: File,
    /// The number of times that `handle` has been replaced.
    pub generation: u64,
    /// The received files, newest first.
    pub files: Arc<[ReceivedFile]>,
}

impl FilesDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut directory = Self {
            path: std::path::absolute(path)?,
            handle: lock_directory(path)?,
            generation: 0,
            files: Arc::default(),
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
            self.handle = lock_directory(&self.path)?;
            self.generation += 1;
            // A file of the same name in this directory has its own marker.
            self.files = Arc::default();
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

    /// Updates `files`, and removes the marker of each file that its user has removed or replaced.
    pub fn scan_files(&mut self) -> io::Result<()> {
        let marker_directory = self.create_subdirectory(MARKER_DIRECTORY)?;
        let old_files = self.files.clone();
        let markers: HashMap<_, _> = (old_files.iter())
            .map(|file| (&file.name, &file.marker))
            .collect();
        let mut files = Vec::new();
        for entry in marker_directory.read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let marker = match markers.get(&name) {
                Some(&marker) => Some(marker.clone()),
                None => Marker::parse(&fs::read(entry.path())?),
            };
            let metadata = self.path.join(&name).symlink_metadata();
            match metadata.and_then(|metadata| self.verify_file(name, &metadata, marker)) {
                Ok(file) => files.push(file),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    fs::remove_file(entry.path())?
                }
                // The file is listed again once its user makes it readable.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                Err(error) => return Err(error),
            }
        }
        files.sort_by(|left, right| (right.time_s, &left.name).cmp(&(left.time_s, &right.name)));
        self.files = files.into();
        Ok(())
    }

    /// Fails with `NotFound` unless the file `name` has the content that `expected` identifies, if any.
    fn verify_file(
        &mut self,
        name: String,
        metadata: &Metadata,
        expected: Option<Marker>,
    ) -> io::Result<ReceivedFile> {
        let marker = match expected {
            _ if !metadata.is_file() => return Err(io::ErrorKind::NotFound.into()),
            Some(marker) if marker.version == FileVersion::new(metadata) => marker,
            // A backup, another disk or new permissions change the version but not the content.
            _ => {
                let marker = Marker::compute(&self.path.join(&name))?;
                if expected.is_some_and(|expected| expected.hash != marker.hash) {
                    return Err(io::ErrorKind::NotFound.into());
                }
                // On a full disk the file is still served, and is hashed again after a restart.
                _ = self.write_marker(&name, &marker);
                marker
            }
        };
        Ok(ReceivedFile {
            name,
            size_bytes: metadata.len(),
            time_s: metadata.mtime(),
            marker,
        })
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

    /// Returns whether the directory has the file under its name or a numbered one, and marks it.
    pub fn adopt_copy(&mut self, descriptor: &FileDescriptor) -> io::Result<bool> {
        let paths = iter_names(&descriptor.name).map(|name| (self.path.join(&name), name));
        // A user may have removed any of the received files with a lower number.
        let mut gap_count = 0;
        for (path, name) in paths {
            if let Some(marker) = match_content(&path, descriptor) {
                return self.mark_file(&name, &marker, descriptor).map(|()| true);
            }
            gap_count += usize::from(path.symlink_metadata().is_err());
            if gap_count > MAX_NUMBER_GAP_COUNT {
                break;
            }
        }
        Ok(false)
    }

    /// Gives the synchronized `file` the first free form of its name, and returns that.
    pub fn add_file(
        &mut self,
        mut file: NamedTempFile,
        descriptor: &FileDescriptor,
    ) -> io::Result<String> {
        for name in iter_names(&descriptor.name) {
            match file.persist_noclobber(self.path.join(&name)) {
                Ok(file) => {
                    let marker = Marker {
                        hash: descriptor.hash,
                        version: FileVersion::new(&file.metadata()?),
                    };
                    return self.mark_file(&name, &marker, descriptor).map(|()| name);
                }
                Err(error) if error.error.kind() == io::ErrorKind::AlreadyExists => {
                    file = error.file
                }
                Err(error) => return Err(error.error),
            }
        }
        unreachable!("the names never end")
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

fn lock_directory(path: &Path) -> io::Result<File> {
    fs::create_dir_all(path)?;
    let handle = File::open(path)?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => Err(io::Error::other("another station uses it")),
        _ => Ok(handle),
    }
}

/// Unlike the file ID, this does not depend on the symbol size, which can change during a transfer.
fn format_transfer_id(descriptor: &FileDescriptor) -> String {
    let checksum = crc32fast::hash(&[&descriptor.hash, descriptor.name.as_bytes()].concat());
    format!("{checksum:08x}{:08x}", descriptor.transfer_nonce)
}

/// Yields `notes.pdf`, `notes (2).pdf`, `notes (3).pdf` and so on.
fn iter_names(name: &str) -> impl Iterator<Item = String> {
    let (stem, extension) = name.split_at(name.rfind('.').unwrap_or(name.len()));
    let numbered_names = (2u64..).map(move |number| format!("{stem} ({number}){extension}"));
    std::iter::once(name.to_owned()).chain(numbered_names)
}

/// Returns the marker of the file at `path` if it has the content that `descriptor` names.
fn match_content(path: &Path, descriptor: &FileDescriptor) -> Option<Marker> {
    (path.symlink_metadata().ok())
        .filter(|metadata| metadata.is_file() && metadata.len() == descriptor.size_bytes)?;
    (Marker::compute(path).ok()).filter(|marker| marker.hash == descriptor.hash)
}
