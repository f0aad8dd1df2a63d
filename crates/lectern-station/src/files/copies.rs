//! The copies of the files that are being sent, which outlast a restart. These calls wait for the disk.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use lectern_files::{Spool, SpoolWriter, get_descriptor_path};
use lectern_wire::media::{SMALL_SYMBOL_BYTES, SYMBOL_BYTES};

use super::outgoing::{Resumption, STATE_FILE_NAME, parse_transfers};
use crate::disk::{StateDirectory, create_private_directory, default_if_missing};
use crate::draw_random_bytes;

/// A subdirectory of the station's own, which no other process uses.
const DIRECTORY_NAME: &str = "outgoing";

/// Starts the name of each copy of this process, so that an upload is never taken for a leftover.
static NAME_PREFIX: LazyLock<String> = LazyLock::new(|| {
    let tag = draw_random_bytes().map_or(std::process::id(), u32::from_be_bytes);
    format!("{tag:08x}")
});

/// The directory entry of one copy. Dropping it removes the copy, unless it is kept.
pub(super) struct StoredCopy {
    /// Stays reachable if a disk is mounted over it.
    directory: File,
    pub name: String,
    pub is_kept: bool,
}

impl StoredCopy {
    /// Creates an empty copy of the file that is sent as `file_name`.
    pub fn create(state: &StateDirectory, file_name: &str) -> Result<(SpoolWriter, Self)> {
        let path = state.lock_station_directory(true)?.join(DIRECTORY_NAME);
        create_private_directory(&path)?;
        let suffix = u64::from_be_bytes(draw_random_bytes()?);
        let copy = Self {
            directory: File::open(&path)?,
            name: format!("{}{suffix:016x}", *NAME_PREFIX),
            is_kept: false,
        };
        let content = File::create_new(copy.get_path())?;
        Ok((SpoolWriter::from_content(content, &path, file_name)?, copy))
    }

    /// Opens the copy of an earlier process, and checks it against the hash in `resumption`.
    pub fn reopen(
        state: &StateDirectory,
        file_name: &str,
        resumption: &Resumption,
    ) -> Result<(Spool, Self)> {
        let name = resumption.copy_name.clone();
        ensure!(
            !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_hexdigit()),
            "the name {name:?} of its copy is not hexadecimal"
        );
        ensure!(
            [SMALL_SYMBOL_BYTES, SYMBOL_BYTES].contains(&resumption.symbol_bytes),
            "this release sends no symbols of {} bytes",
            resumption.symbol_bytes
        );
        let path = state.lock_station_directory(false)?.join(DIRECTORY_NAME);
        let copy = Self {
            directory: File::open(&path)?,
            name,
            is_kept: false,
        };
        let mut writer = SpoolWriter::from_content(File::open(copy.get_path())?, &path, file_name)?;
        let monitor = state.get_monitor();
        while monitor.run_operation(|| writer.hash_existing_content())? {}
        let spool = writer.finish_at(
            resumption.symbol_bytes,
            resumption.transfer_nonce,
            u32::from_be_bytes(draw_random_bytes()?),
        )?;
        let is_intact = spool.get_descriptor().hash == resumption.hash;
        ensure!(is_intact, "its copy does not match its hash");
        Ok((spool, copy))
    }

    /// Makes the entry survive a power loss.
    pub fn sync_entry(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_path(&self) -> PathBuf {
        get_descriptor_path(&self.directory).join(&self.name)
    }
}

impl Drop for StoredCopy {
    fn drop(&mut self) {
        // The next process removes what a failing disk has kept.
        if !self.is_kept {
            _ = fs::remove_file(self.get_path());
        }
    }
}

/// Removes the copies of earlier processes that the state file on the same disk does not name.
pub(super) fn remove_unused_copies(state: &StateDirectory) -> io::Result<()> {
    let directory = File::open(state.lock_station_directory(false)?)?;
    let path = get_descriptor_path(&directory);
    let transfers = parse_transfers(&default_if_missing(fs::read(path.join(STATE_FILE_NAME)))?);
    for entry in path.join(DIRECTORY_NAME).read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let mut resumptions = transfers.iter().flat_map(|(_, it)| &it.resumption);
        if !name.starts_with(&*NAME_PREFIX) && resumptions.all(|it| it.copy_name != name) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
