//! The files directory: the whole files under their own names, and a hidden directory for the rest.
//!
//! Only a file with a *marker*, an empty file of the same name, was received. Whatever else the
//! directory holds is neither listed nor served.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use lectern_wire::file::FileDescriptor;
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::disk::sync_directory;

const PARTIAL_DIRECTORY: &str = ".lectern/partial";
const MARKER_DIRECTORY: &str = ".lectern/received";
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
}

pub(crate) struct FilesDirectory {
    pub path: PathBuf,
    /// The directory itself, locked against a second station.
    pub handle: File,
    /// The received files, newest first.
    pub files: Arc<[ReceivedFile]>,
}

impl FilesDirectory {
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path)?;
        let mut directory = Self {
            path: std::path::absolute(path)?,
            handle: File::open(path)?,
            files: Arc::default(),
        };
        if let Err(TryLockError::WouldBlock) = directory.handle.try_lock() {
            bail!("another station uses it");
        }
        directory.create_partial_directory()?;
        directory.scan_files()?;
        Ok(directory)
    }

    /// Returns the directory of the incomplete files, which a user may have removed.
    pub fn create_partial_directory(&self) -> io::Result<PathBuf> {
        self.create_subdirectory(PARTIAL_DIRECTORY)
    }

    fn create_subdirectory(&self, relative_path: &str) -> io::Result<PathBuf> {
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

    /// Updates `files`, and removes the marker of each file that its user has removed.
    pub fn scan_files(&mut self) -> io::Result<()> {
        let mut files = Vec::new();
        for marker in self.create_subdirectory(MARKER_DIRECTORY)?.read_dir()? {
            let marker = marker?;
            match self.path.join(marker.file_name()).symlink_metadata() {
                Ok(metadata) if metadata.is_file() => files.push(ReceivedFile {
                    name: marker.file_name().to_string_lossy().into(),
                    size_bytes: metadata.len(),
                    time_s: metadata.mtime(),
                }),
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => fs::remove_file(marker.path())?,
            }
        }
        files.sort_by(|left, right| (right.time_s, &left.name).cmp(&(left.time_s, &right.name)));
        self.files = files.into();
        Ok(())
    }

    /// Returns whether the directory has the file under its name or a numbered one, and marks it.
    pub fn adopt_copy(&mut self, descriptor: &FileDescriptor) -> io::Result<bool> {
        let paths = iter_names(&descriptor.name).map(|name| (self.path.join(&name), name));
        // A user may have removed any of the received files with a lower number.
        let (mut gap_count, mut copy_name) = (0, None);
        for (path, name) in paths {
            gap_count += usize::from(path.symlink_metadata().is_err());
            copy_name = has_content(&path, descriptor).then_some(name);
            if copy_name.is_some() || gap_count > MAX_NUMBER_GAP_COUNT {
                break;
            }
        }
        copy_name.map_or(Ok(false), |name| self.mark_file(&name).map(|()| true))
    }

    /// Gives the synchronized `file` the first free form of `name`, and returns that.
    pub fn add_file(&mut self, mut file: NamedTempFile, name: &str) -> io::Result<String> {
        for name in iter_names(name) {
            match file.persist_noclobber(self.path.join(&name)) {
                Ok(_) => return self.mark_file(&name).map(|()| name),
                Err(error) if error.error.kind() == io::ErrorKind::AlreadyExists => {
                    file = error.file
                }
                Err(error) => return Err(error.error),
            }
        }
        unreachable!("the names never end")
    }

    /// The file's entry is synchronized before its marker, and the marker before it is listed.
    fn mark_file(&mut self, name: &str) -> io::Result<()> {
        sync_directory(&self.path)?;
        let marker_directory = self.create_subdirectory(MARKER_DIRECTORY)?;
        File::create(marker_directory.join(name))?;
        sync_directory(&marker_directory)?;
        self.scan_files()
    }
}

/// Yields `notes.pdf`, `notes (2).pdf`, `notes (3).pdf` and so on.
fn iter_names(name: &str) -> impl Iterator<Item = String> {
    let (stem, extension) = name.split_at(name.rfind('.').unwrap_or(name.len()));
    let numbered_names = (2u64..).map(move |number| format!("{stem} ({number}){extension}"));
    std::iter::once(name.to_owned()).chain(numbered_names)
}

fn has_content(path: &Path, descriptor: &FileDescriptor) -> bool {
    path.symlink_metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() == descriptor.size_bytes)
        && hash_file(path).is_ok_and(|hasher| hasher.finish().as_ref() == descriptor.hash)
}

fn hash_file(path: &Path) -> io::Result<Context> {
    let mut reader = BufReader::with_capacity(1 << 18, File::open(path)?);
    let mut hasher = Context::new(&SHA256);
    while let data @ [_, ..] = reader.fill_buf()? {
        hasher.update(data);
        let byte_count = data.len();
        reader.consume(byte_count);
    }
    Ok(hasher)
}
