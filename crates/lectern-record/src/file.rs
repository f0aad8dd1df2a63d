//! One recording file on disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_types::{LocalTime, MediaKind, OutputFrame};

use crate::directory::create_directory;
use crate::element::{Block, SegmentInfo};
use crate::event::RecordedEvent;
use crate::event_log::TimedChange;
use crate::muxer::{Muxer, serialize_unfinished_prefix};

/// What is known of a file whether it is open or not.
struct FileState {
    path: PathBuf,
    /// The device of the directory in which the file was created.
    device: u64,
    /// The length without the index.
    length: u64,
    start_time: LocalTime,
    muxer: Muxer,
}

/// A file that is complete and synchronized to the disk after every append.
pub(crate) struct RecordingFile {
    file: File,
    /// The header, until the first append writes it.
    unwritten_bytes: Vec<u8>,
    state: FileState,
}

/// A finished file without a file descriptor, which may be deleted, moved or unmounted.
pub(crate) struct ClosedFile {
    /// The length with the index, and the modification time.
    version: (u64, SystemTime),
    state: FileState,
}

impl ClosedFile {
    /// Removes the index. Returns `None` unless the path still names the file as it was closed.
    pub(crate) fn reopen(self) -> Option<RecordingFile> {
        let file = File::options().write(true).open(&self.state.path).ok()?;
        if read_version(&file).ok()? != self.version {
            return None;
        }
        // The header stops referring to the index before the index is overwritten.
        file.write_all_at(&serialize_unfinished_prefix().ok()?, 0)
            .ok()?;
        file.sync_data().ok()?;
        file.set_len(self.state.length).ok()?;
        Some(RecordingFile {
            file,
            unwritten_bytes: Vec::new(),
            state: self.state,
        })
    }
}

impl RecordingFile {
    /// Creates a file whose name no other file in `directory` has, and `directory` if necessary.
    ///
    /// It has a track for each stream in `frames`, and starts at the capture time `start_time`.
    pub(crate) fn create(
        directory: &Path,
        info: &SegmentInfo<'_>,
        start_time: LocalTime,
        frames: &[OutputFrame],
    ) -> io::Result<Self> {
        let (muxer, header) = Muxer::new(info, &convert_to_blocks(frames, start_time))?;
        create_directory(directory)?;
        let (path, file) = create_unique_file(directory, info)?;
        let directory = File::open(directory)?;
        directory.sync_all()?;
        Ok(Self {
            file,
            unwritten_bytes: header,
            state: FileState {
                path,
                device: directory.metadata()?.dev(),
                length: 0,
                start_time,
                muxer,
            },
        })
    }

    /// Writes the index and closes the file descriptor.
    pub(crate) fn close(mut self) -> io::Result<ClosedFile> {
        let (trailer, prefix) = self.state.muxer.serialize_index()?;
        self.append_durably(&trailer)?;
        // The file is valid with either prefix, so this write need not be synchronized.
        self.file.write_all_at(&prefix, 0)?;
        Ok(ClosedFile {
            version: read_version(&self.file)?,
            state: self.state,
        })
    }

    /// Returns whether a disk has been mounted over the file, or its disk has been detached.
    pub(crate) fn has_disk_changed(&self) -> bool {
        let metadata = (self.state.path.ancestors().skip(1)).find_map(|path| path.metadata().ok());
        metadata.is_some_and(|metadata| metadata.dev() != self.state.device)
    }

    pub(crate) fn has_track(&self, kind: MediaKind) -> bool {
        self.state.muxer.has_track(kind)
    }

    /// Appends a batch and returns the number of bytes written. After an error the file is closed.
    pub(crate) fn append_batch(
        mut self,
        frames: &[OutputFrame],
        changes: Vec<TimedChange>,
    ) -> io::Result<(Self, u64)> {
        let start_time = self.state.start_time;
        let events = Vec::from_iter(changes.into_iter().map(|(time, change)| RecordedEvent {
            time_ms: compute_offset_ms(time, start_time),
            change,
        }));
        let mut bytes = std::mem::take(&mut self.unwritten_bytes);
        let blocks = convert_to_blocks(frames, start_time);
        self.state
            .muxer
            .serialize_batch(&blocks, &events, &mut bytes)?;
        self.append_durably(&bytes)?;
        if self.state.length == 0 {
            tracing::info!(path = ?self.state.path, "started a recording");
        }
        self.state.length += bytes.len() as u64;
        Ok((self, bytes.len() as u64))
    }

    /// Writes all of `bytes` at the end of the file, or none.
    fn append_durably(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_and_synchronize(bytes).or_else(|error| {
            match self.state.length {
                0 => std::fs::remove_file(&self.state.path)?,
                length => self.file.set_len(length)?,
            }
            Err(error)
        })
    }

    fn write_and_synchronize(&self, bytes: &[u8]) -> io::Result<()> {
        let (duration_offset, duration_bytes) = self.state.muxer.get_duration_field();
        self.file.write_all_at(bytes, self.state.length)?;
        self.file.write_all_at(&duration_bytes, duration_offset)?;
        self.file.sync_data()?;
        // Writes to a deleted file succeed, and its disk space stays allocated until it is closed.
        if self.file.metadata()?.nlink() == 0 {
            let message = format!("the open file {:?} was deleted", self.state.path);
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        Ok(())
    }
}

/// Creates an empty file that is named after `info`, with a numeric suffix if that name exists.
pub(crate) fn create_unique_file(
    directory: &Path,
    info: &SegmentInfo<'_>,
) -> io::Result<(PathBuf, File)> {
    // XID_Continue comprises the letters, combining marks and digits of every script, and `_`.
    let date = humantime::format_rfc3339_seconds(info.start_time.max(SystemTime::UNIX_EPOCH));
    let stem = format!("{date}_{}", info.speaker_name)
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
    Ok((path, file))
}

fn read_version(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

fn compute_offset_ms(time: LocalTime, start_time: LocalTime) -> u64 {
    (time - start_time + Duration::from_micros(500)).as_millis() as u64
}

fn convert_to_blocks(frames: &[OutputFrame], start_time: LocalTime) -> Vec<Block<'_>> {
    let blocks = frames.iter().map(|frame| Block {
        kind: frame.kind,
        time_ms: compute_offset_ms(frame.capture_time, start_time),
        is_keyframe: frame.reference_distance == 0,
        data: &frame.data,
    });
    blocks.collect()
}
