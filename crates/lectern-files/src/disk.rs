//! Free space and durability.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};

/// Files leave a twentieth of a disk free for recordings and logs, and at most this.
const MAX_RESERVED_BYTES: u64 = 256 << 20;

/// Fails unless the disk of `file` has `required_bytes` free beyond its reserve.
pub fn check_free_space(file: &File, required_bytes: u64) -> Result<()> {
    let stats = rustix::fs::fstatvfs(file)?;
    let reserved_bytes = (stats.f_blocks * stats.f_frsize / 20).min(MAX_RESERVED_BYTES);
    let free_bytes = (stats.f_bavail * stats.f_frsize).saturating_sub(reserved_bytes);
    ensure!(
        required_bytes <= free_bytes,
        "the disk is full: {} are required and {} are free",
        format_size(required_bytes),
        format_size(free_bytes)
    );
    Ok(())
}

/// Returns whether `path` names the open `file`, which a mount or a removal ends.
pub(crate) fn is_same_file(path: &Path, file: &File) -> bool {
    let [path_id, file_id] = [path.metadata(), file.metadata()]
        .map(|result| result.ok().map(|metadata| (metadata.dev(), metadata.ino())));
    path_id.is_some() && path_id == file_id
}

/// Makes the entries of the directory at `path` survive a power loss.
pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub(crate) fn format_size(byte_count: u64) -> String {
    format!("{:.1} MiB", byte_count as f64 / f64::from(1 << 20))
}
