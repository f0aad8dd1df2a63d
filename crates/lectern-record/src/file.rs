//! One recording file on disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use lectern_types::{MediaKind, OutputFrame};

use crate::directory::create_directory;
use crate::matroska::Muxer;

/// A file that is complete and synchronized to the disk after every append.
pub(crate) struct RecordingFile {
    file: File,
    path: PathBuf,
    length: u64,
    muxer: Muxer,
}

/// A recording file without a file descriptor, which may be deleted, moved or unmounted.
pub(crate) struct ClosedFile {
    path: PathBuf,
    length: u64,
    modification_time: SystemTime,
    muxer: Muxer,
}

impl ClosedFile {
    /// Returns `None` unless the path still names the file as it was closed.
    pub(crate) fn reopen(self) -> Option<RecordingFile> {
        let file = File::options().write(true).open(&self.path).ok()?;
        let metadata = file.metadata().ok()?;
        let is_unchanged =
            metadata.len() == self.length && metadata.modified().ok()? == self.modification_time;
        is_unchanged.then_some(RecordingFile {
            file,
            path: self.path,
            length: self.length,
            muxer: self.muxer,
        })
    }
}

impl RecordingFile {
    /// Creates a file whose name no other file in `directory` has, and `directory` if necessary.
    pub(crate) fn create(
        directory: &Path,
        speaker_name: &str,
        start_time: SystemTime,
        muxer: Muxer,
    ) -> io::Result<Self> {
        create_directory(directory)?;
        // XID_Continue comprises the letters, combining marks and digits of every script, and `_`.
        let stem = format!(
            "{}_{speaker_name}",
            humantime::format_rfc3339_seconds(start_time)
        )
        .replace(|character| !unicode_ident::is_xid_continue(character), "-");
        let mut path = directory.join(format!("{stem}.mkv"));
        let mut suffix = 1;
        let file = loop {
            match File::create_new(&path) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => suffix += 1,
                result => break result?,
            }
            path.set_file_name(format!("{stem}_{suffix}.mkv"));
        };
        File::open(directory)?.sync_all()?;
        Ok(Self {
            file,
            path,
            length: 0,
            muxer,
        })
    }

    /// Closes the file descriptor. Returns `None` if the file cannot be continued.
    pub(crate) fn close(self) -> Option<ClosedFile> {
        Some(ClosedFile {
            modification_time: self.file.metadata().ok()?.modified().ok()?,
            path: self.path,
            length: self.length,
            muxer: self.muxer,
        })
    }

    pub(crate) fn has_track(&self, kind: MediaKind) -> bool {
        self.muxer.has_track(kind)
    }

    /// Appends `frames` and returns the number of bytes written. After an error the file is closed.
    pub(crate) fn append_frames(mut self, frames: &[OutputFrame]) -> io::Result<(Self, u64)> {
        let bytes = self
            .muxer
            .serialize_frames(frames)
            .map_err(io::Error::other)?;
        if let Err(error) = self.write_durably(&bytes) {
            self.discard_partial_write()?;
            return Err(error);
        }
        if self.length == 0 {
            tracing::info!(path = ?self.path, "started a recording");
        }
        self.length += bytes.len() as u64;
        Ok((self, bytes.len() as u64))
    }

    fn write_durably(&self, bytes: &[u8]) -> io::Result<()> {
        let (duration_offset, duration_bytes) = self.muxer.get_duration_field();
        self.file.write_all_at(bytes, self.length)?;
        self.file.write_all_at(&duration_bytes, duration_offset)?;
        self.file.sync_data()?;
        // Writes to a deleted file succeed, and its disk space stays allocated until it is closed.
        if self.file.metadata()?.nlink() == 0 {
            let message = format!("the open file {:?} was deleted", self.path);
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        Ok(())
    }

    fn discard_partial_write(&self) -> io::Result<()> {
        if self.length == 0 {
            std::fs::remove_file(&self.path)
        } else {
            self.file.set_len(self.length)
        }
    }
}
