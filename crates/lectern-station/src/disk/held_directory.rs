//! An open directory, whose files stay reachable after a disk has been mounted over it.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use lectern_files::get_descriptor_path;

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
}

/// A mount, or a restored backup, can put another directory at the path of an open one.
pub(super) fn is_same_directory(path: &Path, handle: &File) -> io::Result<bool> {
    Ok(get_file_id(path.metadata()?) == get_file_id(handle.metadata()?))
}

/// Returns the device and the inode.
pub(crate) fn get_file_id(metadata: Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}
