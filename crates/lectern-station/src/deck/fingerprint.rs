//! Detects that the files of a deck have changed.

use std::ffi::OsString;
use std::path::Path;
use std::time::SystemTime;

/// The name, size and modification time of a file, or of each file in a directory.
pub(crate) type Fingerprint = Vec<(OsString, u64, Option<SystemTime>)>;

pub(super) fn read_fingerprint(path: &Path) -> Fingerprint {
    let paths = match path.read_dir() {
        Ok(entries) => entries
            .flatten()
            .map(|entry| entry.path())
            .filter(|path| lectern_codec::SlideFiles::has_image_extension(path))
            .collect(),
        Err(_) => vec![path.to_owned()],
    };
    let describe_file = |path: std::path::PathBuf| {
        let metadata = path.metadata().ok()?;
        Some((path.into(), metadata.len(), metadata.modified().ok()))
    };
    let mut fingerprint: Fingerprint = paths.into_iter().filter_map(describe_file).collect();
    fingerprint.sort();
    fingerprint
}
