//! A *marker* identifies the content of a received file, so that nothing else is served under its name.

use std::fs::{File, FileTimes, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use ring::digest::SHA256_OUTPUT_LEN;
use rustix::fs::{Mode, OFlags};

/// The step of the times of FAT, the coarsest file system.
const FAT_TIME_STEP: Duration = Duration::from_secs(2);
/// The step of the times of exFAT.
const EXFAT_TIME_STEP_NS: i64 = 10_000_000;

/// A file's inode, size and change time, which differ once it has been written or replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileVersion(Vec<u8>);

impl FileVersion {
    pub fn new(metadata: &Metadata) -> Self {
        let (seconds, nanoseconds) = (metadata.ctime() as u64, metadata.ctime_nsec() as u64);
        let fields = [metadata.ino(), metadata.len(), seconds, nanoseconds];
        Self(fields.map(u64::to_be_bytes).concat())
    }

    pub fn has_size(&self, size_bytes: u64) -> bool {
        self.0.get(8..16) == Some(&size_bytes.to_be_bytes())
    }
}

/// The hash of a file, and the version of the file that had it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marker {
    pub hash: [u8; SHA256_OUTPUT_LEN],
    pub version: FileVersion,
}

impl Marker {
    /// Returns `None` for the empty marker of release 0.3.0.
    pub fn parse(data: &[u8]) -> Option<Self> {
        let (&hash, version) = data.split_first_chunk()?;
        let version = FileVersion(version.into());
        Some(Self { hash, version })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.hash[..], &self.version.0].concat()
    }
}

/// Dates a new file one step earlier if its times are coarse, so that an edit within that step still
/// changes its [`FileVersion`]. FAT and exFAT report the modification time as the change time.
pub(crate) fn backdate_coarse_time(path: &Path) {
    // A disk that is mounted for another user refuses to set times.
    _ = open_file(path).and_then(|file| {
        let metadata = file.metadata()?;
        let time = metadata.modified()? - FAT_TIME_STEP;
        match metadata.mtime_nsec() % EXFAT_TIME_STEP_NS {
            // A driver on libfuse 2 ignores a call that sets only one of the times.
            0 => file.set_times(FileTimes::new().set_accessed(time).set_modified(time)),
            _ => Ok(()),
        }
    });
}

/// Opens `path` for reading. It follows no symbolic link, and waits for no FIFO's writer.
pub(crate) fn open_file(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}
