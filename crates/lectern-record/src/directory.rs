//! Checks of the recording directory.

use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// Creates `directory` if necessary and verifies that a file in it accepts data.
pub fn probe_directory(directory: &Path) -> io::Result<()> {
    create_directory(directory)?;
    // An error without an OS code names the temporary file, which would change its message each time.
    let mut file =
        tempfile::tempfile_in(directory).map_err(|error| match error.raw_os_error() {
            Some(_) => error,
            None => error.kind().into(),
        })?;
    file.write_all(&[0])
}

/// Creates `directory` and its parents, unless something exists at that path.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    match std::fs::create_dir_all(directory) {
        // Creating a file then tells a regular file from a symbolic link to an unmounted disk.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

/// Returns whether `error` means that the path is wrong, whatever the state of the disk.
///
/// A denied permission does not, because the mount point of a missing disk causes it.
pub fn is_invalid_path(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NotADirectory | ErrorKind::InvalidFilename | ErrorKind::InvalidInput
    )
}
