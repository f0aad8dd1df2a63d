//! An open directory, whose files stay reachable after a disk has been mounted over it.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use lectern_files::get_descriptor_path;
use tempfile::NamedTempFile;

use super::default_if_missing;

/// Its methods wait for the disk.
pub(crate) struct HeldDirectory {
    handle: File,
    /// Its path without symbolic links when it was opened. A move, a removal or an unmount changes that.
    real_path: Option<PathBuf>,
}

impl HeldDirectory {
    pub fn new(handle: File) -> Self {
        let real_path = fs::read_link(get_descriptor_path(&handle)).ok();
        Self { handle, real_path }
    }

    /// Returns a path that leads to the directory wherever it is.
    pub fn get_path(&self) -> PathBuf {
        get_descriptor_path(&self.handle)
    }

    /// Returns whether the directory is still at its path, and a mount covers it. A disk fault counts as `false`.
    pub fn is_hidden(&self) -> bool {
        let path = fs::read_link(self.get_path()).ok();
        path.filter(|path| Some(path) == self.real_path.as_ref())
            .is_some_and(|path| match is_same_directory(&path, &self.handle) {
                Ok(is_same) => !is_same,
                Err(error) => error.kind() == ErrorKind::NotFound,
            })
    }

    /// Returns whether the directory is hidden, and removing its files leaves those of the mount intact.
    pub fn is_safe_to_empty(&self) -> bool {
        self.is_hidden()
            && (self.real_path.as_ref()).is_some_and(|path| {
                matches!(is_backing_directory(&self.get_path(), path), Ok(false))
            })
    }
}

/// Returns whether a file that is created in `directory` appears in `visible_path`.
///
/// An overlay or bindfs can show the files of the directory that it covers, under another device and inode.
/// The probe has a new name, because such a file system can cache its lookups.
pub(crate) fn is_backing_directory(directory: &Path, visible_path: &Path) -> io::Result<bool> {
    // The error's own message names the probe, which differs at each attempt.
    let probe = NamedTempFile::new_in(directory).map_err(|error| error.kind().into());
    default_if_missing(probe.and_then(|probe| {
        let name = probe.path().file_name().unwrap_or_default();
        visible_path.join(name).try_exists()
    }))
}

/// A mount, or a restored backup, can put another directory at the path of an open one.
pub(super) fn is_same_directory(path: &Path, handle: &File) -> io::Result<bool> {
    Ok(get_file_id(path.metadata()?) == get_file_id(handle.metadata()?))
}

/// Returns the device and the inode.
pub(crate) fn get_file_id(metadata: Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}
