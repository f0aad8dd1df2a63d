//! The storage of an incomplete file's symbols, which can exceed the largest file of FAT32.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::disk::sync_directory;

/// The largest file of FAT32.
const MAX_FILE_BYTES: u64 = u32::MAX as u64;
const TAIL_EXTENSION: &str = "tail";

/// Equal regions after a header. Those that end beyond [`MAX_FILE_BYTES`] are in a second file.
pub(crate) struct SymbolFile {
    pub path: PathBuf,
    pub head: File,
    /// The index of the second file's first region, and that file.
    tail: Option<(u64, File)>,
    header_bytes: u64,
    region_bytes: u64,
}

impl SymbolFile {
    /// Takes the open file `head` of `path`, and opens or creates the second file if one is needed.
    pub fn open(
        path: PathBuf,
        head: File,
        header_bytes: u64,
        region_bytes: u64,
        region_count: u64,
    ) -> io::Result<Self> {
        let head_region_count = (MAX_FILE_BYTES - header_bytes) / region_bytes;
        // Release 0.4.0 stored all regions in one file.
        let is_whole = head.metadata()?.len() > header_bytes + head_region_count * region_bytes;
        let mut tail = None;
        if region_count > head_region_count && !is_whole {
            let mut options = File::options();
            let options = options.read(true).write(true).create(true).truncate(false);
            tail = Some((head_region_count, options.open(get_tail_path(&path))?));
            sync_directory(&path.with_file_name(""))?;
        }
        Ok(Self {
            path,
            head,
            tail,
            header_bytes,
            region_bytes,
        })
    }

    /// Returns the file of the region `index`, and the region's offset in it.
    pub fn locate_region(&self, index: usize) -> (&File, u64) {
        match (&self.tail, index as u64) {
            (Some((first_index, tail)), index) if index >= *first_index => {
                (tail, (index - first_index) * self.region_bytes)
            }
            (_, index) => (&self.head, self.header_bytes + index * self.region_bytes),
        }
    }

    /// Returns the disk space in use. Without sparse files, that includes the unwritten ranges.
    pub fn read_allocated_bytes(&self) -> u64 {
        let stats = self.iter_files().flat_map(File::metadata);
        stats.map(|stats| stats.blocks() * 512).sum()
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.iter_files().try_for_each(File::sync_data)
    }

    /// Closes the files first, because FUSE keeps an open file under a hidden name.
    pub fn remove_files(self) -> io::Result<()> {
        let Self {
            path, head, tail, ..
        } = self;
        drop(head);
        if tail.map(drop).is_some() {
            fs::remove_file(get_tail_path(&path))?;
        }
        fs::remove_file(path)
    }

    fn iter_files(&self) -> impl Iterator<Item = &File> {
        std::iter::once(&self.head).chain(self.tail.iter().map(|(_, tail)| tail))
    }
}

/// Returns whether `path` is the second file of an existing first one.
pub(crate) fn is_tail_path(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == TAIL_EXTENSION) && path.with_extension("").exists()
}

fn get_tail_path(path: &Path) -> PathBuf {
    path.with_extension(TAIL_EXTENSION)
}
