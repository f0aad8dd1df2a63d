//! A *marker* identifies the content of a received file, so that nothing else is served under its name.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use ring::digest::{Context, SHA256, SHA256_OUTPUT_LEN};
use rustix::fs::{Mode, OFlags};

/// A file's inode, size and change time, which differ once it has been written or replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FileVersion(Vec<u8>);

impl FileVersion {
    pub fn new(metadata: &Metadata) -> Self {
        let (seconds, nanoseconds) = (metadata.ctime() as u64, metadata.ctime_nsec() as u64);
        let fields = [metadata.ino(), metadata.len(), seconds, nanoseconds];
        Self(fields.map(u64::to_be_bytes).concat())
    }
}

/// The hash of a file, and the version of the file that had it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marker {
    pub hash: [u8; SHA256_OUTPUT_LEN],
    pub version: FileVersion,
}

impl Marker {
    /// Reads all of the file at `path`.
    pub fn compute(path: &Path) -> io::Result<Self> {
        let file = open_file(path)?;
        let version = FileVersion::new(&file.metadata()?);
        let mut reader = BufReader::with_capacity(1 << 18, file);
        let mut hasher = Context::new(&SHA256);
        while let data @ [_, ..] = reader.fill_buf()? {
            hasher.update(data);
            let byte_count = data.len();
            reader.consume(byte_count);
        }
        let hash = hasher.finish().as_ref().try_into();
        let hash = hash.expect("the digest is SHA-256");
        Ok(Self { hash, version })
    }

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

/// Opens `path` for reading. It follows no symbolic link, and waits for no FIFO's writer.
pub(crate) fn open_file(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}
