//! Moves the recordings or the received files that a mount has hidden onto the mounted disk.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lectern_files::{
    MARKER_DIRECTORY, check_free_space, copy_transfer_records, create_with_free_name,
    get_descriptor_path, rename_without_replacing, was_removed_from,
};
use lectern_record::{LOG_DIRECTORY_NAME, is_unfinished};
use nix::sys::statvfs::fstatvfs;
use tempfile::NamedTempFile;

use super::progress::MoveProgress;
use crate::ProblemKind;
use crate::disk::{default_if_missing, is_backing_directory};

/// An unfinished recording without a write for this long was left by a crash.
const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(10);
/// The size of one step of a copy or a comparison.
const CHUNK_BYTES: u64 = 4 << 20;

pub(super) struct HiddenFiles {
    /// The directory, which its path no longer names after the mount.
    pub handle: File,
    /// Set if no disk was expected. Only the files since then are copied, and none is removed,
    /// because the user may have meant to keep them where they are.
    pub min_write_time: Option<SystemTime>,
    /// A later attempt skips these files, which their user may have deleted from the target since.
    copied_names: RefCell<Vec<String>>,
}

impl HiddenFiles {
    pub fn new(handle: File, min_write_time: Option<SystemTime>) -> Self {
        Self {
            handle,
            min_write_time,
            copied_names: RefCell::default(),
        }
    }

    /// Returns whether the directory has a file that [`Self::move_files`] would move.
    pub fn has_files(&self, kind: ProblemKind) -> bool {
        let source = self.get_path();
        let mut entries = source.read_dir().into_iter().flatten().flatten();
        entries.any(|entry| is_own_file(kind, &source, &entry.file_name().to_string_lossy()))
    }

    fn get_path(&self) -> PathBuf {
        get_descriptor_path(&self.handle)
    }

    /// Returns whether every file has reached `target`. `kind` tells what the directory holds.
    ///
    /// Recordings have no `quota_bytes`. A file that exceeds it or the free space is an error, and the others are still moved.
    pub fn move_files(
        &self,
        kind: ProblemKind,
        target: &Path,
        quota_bytes: Option<u64>,
        progress: &MoveProgress,
    ) -> Result<bool> {
        let source = self.get_path();
        let (mut is_complete, mut pending_names) = (true, Vec::new());
        let entries = source
            .read_dir()
            .and_then(Iterator::collect::<io::Result<Vec<_>>>);
        for entry in default_if_missing(entries)? {
            let (name, metadata) = (
                entry.file_name().to_string_lossy().into_owned(),
                entry.metadata()?,
            );
            let is_own = is_own_file(kind, &source, &name);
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
        let store_file = |name: &str| -> Result<()> {
            let new_name = copy_file(&source.join(name), target, name, quota_bytes, progress)?;
            if kind == ProblemKind::Files {
                let marker = source.join(MARKER_DIRECTORY).join(name);
                let directory = target.join(MARKER_DIRECTORY);
                fs::create_dir_all(&directory)?;
                copy_to_temporary_file(&marker, target, progress)?
                    .persist(directory.join(&new_name))
                    .map_err(io::Error::from)?;
                File::open(directory)?.sync_all()?;
            }
            tracing::info!(
                "copied {new_name:?}, which was stored while its disk was unavailable, to {target:?}"
            );
            Ok(())
        };
        let move_file = |name: &str| -> Result<()> {
            // A file that was removed from the disk is received again while that is missing.
            if kind != ProblemKind::Files || !was_removed_from(&source, name, target)? {
                store_file(name)?;
            }
            if self.min_write_time.is_none() && !is_backing_directory(&source, target)? {
                fs::remove_file(source.join(name))?;
            } else if kind == ProblemKind::Recording {
                // The file system under the mount point may be read-only.
                _ = File::create(get_copy_marker_path(&source, name));
            }
            Ok(())
        };
        pending_names.sort();
        let mut result = Ok(is_complete);
        for name in pending_names {
            if !self.copied_names.borrow().contains(&name) {
                match move_file(&name).with_context(|| format!("{name:?}")) {
                    Ok(()) => self.copied_names.borrow_mut().push(name),
                    Err(error) => result = result.and(Err(error)),
                }
            }
        }
        if kind == ProblemKind::Recording
            && matches!(result, Ok(true))
            && self.min_write_time.is_none()
            && source.join(LOG_DIRECTORY_NAME).exists()
            && !is_backing_directory(&source, target)?
        {
            // The moved files have their content, and nothing else would free their space.
            fs::remove_dir_all(source.join(LOG_DIRECTORY_NAME))?;
        }
        if kind == ProblemKind::Files && result.is_ok() {
            // With a `min_time`, the records stay in `source`.
            let min_time = self.min_write_time.or_else(|| {
                let may_be_shared = is_backing_directory(&source, target).unwrap_or(true);
                may_be_shared.then_some(SystemTime::UNIX_EPOCH)
            });
            copy_transfer_records(&source, target, min_time)?;
        }
        result
    }
}

fn is_own_file(kind: ProblemKind, directory: &Path, name: &str) -> bool {
    match kind {
        ProblemKind::Files => directory.join(MARKER_DIRECTORY).join(name).exists(),
        _ => name.ends_with(".mkv") && !get_copy_marker_path(directory, name).exists(),
    }
}

/// Returns the empty file that keeps a later mount from copying the recording `name` again, which its user may have deleted.
fn get_copy_marker_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!(".{name}.copied"))
}

/// Copies `source` into `directory` under the first free form of `name`, unless one has its content.
fn copy_file(
    source: &Path,
    directory: &Path,
    name: &str,
    quota_bytes: Option<u64>,
    progress: &MoveProgress,
) -> Result<String> {
    let mut copy = None;
    let new_name = create_with_free_name(name, |new_name| {
        let path = directory.join(new_name);
        if path.symlink_metadata().is_ok() {
            return match has_same_content(source, &path, progress).map_err(io::Error::other)? {
                true => Ok(()),
                false => Err(io::ErrorKind::AlreadyExists.into()),
            };
        }
        let copy = match &mut copy {
            Some(copy) => copy,
            None => {
                let result = check_capacity(directory, source.metadata()?.len(), quota_bytes)
                    .and_then(|()| Ok(copy_to_temporary_file(source, directory, progress)?));
                copy.insert(result.map_err(io::Error::other)?.into_temp_path())
            }
        };
        rename_without_replacing(copy, &path)?;
        File::open(directory)?.sync_all()
    });
    Ok(new_name?)
}

/// Fails unless `size_bytes` fit the disk of `directory`, and `quota_bytes` beside its received files.
///
/// Without a quota they may use the disk's reserve, which exists for recordings.
fn check_capacity(directory: &Path, size_bytes: u64, quota_bytes: Option<u64>) -> Result<()> {
    fs::create_dir_all(directory)?;
    let handle = File::open(directory)?;
    let has_space = if let Some(quota_bytes) = quota_bytes {
        let markers = directory.join(MARKER_DIRECTORY).read_dir().into_iter();
        let files = (markers.flatten().flatten())
            .flat_map(|marker| directory.join(marker.file_name()).symlink_metadata());
        ensure!(
            files.map(|metadata| metadata.len()).sum::<u64>() + size_bytes <= quota_bytes,
            "it exceeds the quota; remove files while the station runs"
        );
        // The cause's numbers would change the problem, which is logged at each change.
        check_free_space(&handle, size_bytes).is_ok()
    } else {
        let stats = fstatvfs(&handle)?;
        size_bytes <= stats.blocks_available() * stats.fragment_size()
    };
    ensure!(
        has_space,
        "the disk is full; free space while the station runs"
    );
    Ok(())
}

fn read_chunk(file: &File, progress: &MoveProgress) -> io::Result<Vec<u8>> {
    progress.record_step();
    let mut chunk = Vec::new();
    file.take(CHUNK_BYTES).read_to_end(&mut chunk)?;
    Ok(chunk)
}

fn has_same_content(path: &Path, other: &Path, progress: &MoveProgress) -> io::Result<bool> {
    let metadata = other.symlink_metadata()?;
    if !metadata.is_file() || metadata.len() != path.metadata()?.len() {
        return Ok(false);
    }
    let (file, other_file) = (File::open(path)?, File::open(other)?);
    for _ in 0..metadata.len().div_ceil(CHUNK_BYTES) {
        if read_chunk(&file, progress)? != read_chunk(&other_file, progress)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn copy_to_temporary_file(
    source: &Path,
    directory: &Path,
    progress: &MoveProgress,
) -> io::Result<NamedTempFile> {
    // The error's own message names the temporary file, which differs at each attempt.
    let copy = NamedTempFile::new_in(directory).map_err(|error| error.kind())?;
    let (source, mut file) = (File::open(source)?, copy.as_file());
    let metadata = source.metadata()?;
    for _ in 0..metadata.len().div_ceil(CHUNK_BYTES) {
        file.write_all(&read_chunk(&source, progress)?)?;
        // One synchronization of a whole file would look like a stall, and delay the recorder's.
        file.sync_data()?;
    }
    // A file system may have no modes, as FAT, or refuse to set a time.
    _ = file.set_permissions(metadata.permissions());
    _ = file.set_modified(metadata.modified()?);
    file.sync_all()?;
    Ok(copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recording_that_an_unexpected_mount_copied_is_not_moved_by_a_later_one() {
        let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let file = File::create(source.path().join("a.mkv")).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        for min_write_time in [Some(SystemTime::UNIX_EPOCH), None] {
            let files = HiddenFiles::new(File::open(&source).unwrap(), min_write_time);
            let result = files.move_files(
                ProblemKind::Recording,
                target.path(),
                None,
                &Default::default(),
            );
            assert!(result.unwrap());
            let was_copied = fs::remove_file(target.path().join("a.mkv")).is_ok();
            assert_eq!(was_copied, min_write_time.is_some());
        }
        assert!(source.path().join("a.mkv").exists());
    }
}
