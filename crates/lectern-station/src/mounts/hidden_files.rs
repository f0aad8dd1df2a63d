//! Moves the recordings or the received files that a mount has hidden onto the mounted disk.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_files::{MARKER_DIRECTORY, iter_names};
use lectern_record::is_unfinished;
use tempfile::NamedTempFile;

use crate::ProblemKind;
use crate::disk::default_if_missing;

/// An unfinished recording without a write for this long was left by a crash.
const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct HiddenFiles {
    /// The directory, which its path no longer names after the mount.
    pub handle: File,
    /// Set if no disk was expected. Only the files since then are copied, and none is removed,
    /// because the user may have meant to keep them where they are.
    pub min_write_time: Option<SystemTime>,
}

impl HiddenFiles {
    /// Returns whether every file has reached `target`. `kind` tells what the directory holds.
    pub fn move_files(&self, kind: ProblemKind, target: &Path) -> io::Result<bool> {
        let source = PathBuf::from(format!("/proc/self/fd/{}", self.handle.as_raw_fd()));
        let (mut is_complete, mut pending_names) = (true, Vec::new());
        let entries = source
            .read_dir()
            .and_then(Iterator::collect::<io::Result<Vec<_>>>);
        for entry in default_if_missing(entries)? {
            let (name, metadata) = (
                entry.file_name().to_string_lossy().into_owned(),
                entry.metadata()?,
            );
            let is_own = match kind {
                ProblemKind::Files => source.join(MARKER_DIRECTORY).join(&name).exists(),
                _ => name.ends_with(".mkv"),
            };
            let write_time = metadata.modified()?;
            if is_own && metadata.is_file() && self.min_write_time <= Some(write_time) {
                let is_recent = write_time
                    .elapsed()
                    .is_ok_and(|age| age < MAX_WRITE_INTERVAL);
                if kind == ProblemKind::Recording
                    && is_recent
                    && is_unfinished(&entry.path()).unwrap_or(true)
                {
                    is_complete = false;
                } else {
                    pending_names.push(name);
                }
            }
        }
        for name in pending_names {
            let new_name = copy_file(&source.join(&name), target, &name)?;
            if kind == ProblemKind::Files {
                let marker = source.join(MARKER_DIRECTORY).join(&name);
                let directory = target.join(MARKER_DIRECTORY);
                copy_to_temporary_file(&marker, target)?.persist(directory.join(&new_name))?;
                File::open(directory)?.sync_all()?;
            }
            if self.min_write_time.is_none() {
                fs::remove_file(source.join(&name))?;
            }
            tracing::info!("copied {new_name:?} from under the mount point to {target:?}");
        }
        Ok(is_complete)
    }
}

/// Copies `source` into `directory` under the first free form of `name`, unless one has its content.
fn copy_file(source: &Path, directory: &Path, name: &str) -> io::Result<String> {
    for new_name in iter_names(name) {
        let path = directory.join(&new_name);
        if path.symlink_metadata().is_err() {
            copy_to_temporary_file(source, directory)?.persist_noclobber(path)?;
            File::open(directory)?.sync_all()?;
            return Ok(new_name);
        } else if has_same_content(source, &path)? {
            return Ok(new_name);
        }
    }
    unreachable!("the names never end")
}

fn has_same_content(path: &Path, other: &Path) -> io::Result<bool> {
    let metadata = other.symlink_metadata()?;
    if !metadata.is_file() || metadata.len() != path.metadata()?.len() {
        return Ok(false);
    }
    let read_bytes = |path| File::open(path).map(|file| BufReader::new(file).bytes());
    for (byte, other_byte) in read_bytes(path)?.zip(read_bytes(other)?) {
        if byte? != other_byte? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn copy_to_temporary_file(source: &Path, directory: &Path) -> io::Result<NamedTempFile> {
    fs::create_dir_all(directory)?;
    // The error's own message names the temporary file, which differs at each attempt.
    let file = NamedTempFile::new_in(directory).map_err(|error| error.kind())?;
    fs::copy(source, file.path())?;
    file.as_file()
        .set_modified(source.metadata()?.modified()?)?;
    file.as_file().sync_all()?;
    Ok(file)
}
