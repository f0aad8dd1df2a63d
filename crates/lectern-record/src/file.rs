//! One Matroska file on disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lectern_types::{LocalTime, MediaKind, OutputFrame};
use tempfile::TempPath;

use crate::element::{Block, SegmentInfo};
use crate::event::{Change, RecordedEvent};
use crate::muxer::{Muxer, serialize_unfinished_prefix};

/// The end of the name of a file that has not been moved to the recording directory.
pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
/// With the date and a suffix, this much of a speaker's name fits every file system's 255 bytes.
const MAX_NAME_BYTES: usize = 200;
/// FAT32 has no file of 4 GiB. The margin is for one batch and the index.
const MAX_FILE_BYTES: u64 = (4 << 30) - (128 << 20);
/// The logs are the durable copy. This limit only keeps a backlog from delaying their synchronization.
const MAX_UNSYNCHRONIZED_BYTES: u64 = 4 << 20;

/// A change and its time on the speaker's clock.
pub(crate) type TimedChange = (LocalTime, Change);

/// A file under a temporary name. Dropping this deletes it.
pub(crate) struct Draft {
    pub path: TempPath,
    pub info: SegmentInfo,
}

enum Handle {
    Open(File),
    /// The file has its index, and may be deleted, moved or unmounted. This has its length.
    Closed(u64),
}

/// A file that is valid after every append.
pub(crate) struct RecordingFile {
    pub path: PathBuf,
    handle: Handle,
    file_id: u64,
    /// The header, until the first append writes it.
    unwritten_bytes: Vec<u8>,
    /// The length without the index.
    length: u64,
    synchronized_length: u64,
    start_time: LocalTime,
    muxer: Muxer,
}

impl RecordingFile {
    /// Creates a temporary file in `directory`, with a track for each stream in `frames`.
    pub(crate) fn create(
        directory: &Path,
        info: SegmentInfo,
        start_time: LocalTime,
        frames: &[OutputFrame],
    ) -> io::Result<(Self, Draft)> {
        let (muxer, header) = Muxer::new(&info, &convert_to_blocks(frames, start_time))?;
        let (file, path) = tempfile::Builder::new()
            .suffix(TEMPORARY_SUFFIX)
            .permissions(PermissionsExt::from_mode(0o666))
            .tempfile_in(directory)
            // The error names the temporary file, which would change a problem's message each time.
            .map_err(|error| io::Error::from(error.kind()))?
            .into_parts();
        let file = Self {
            path: path.to_path_buf(),
            handle: Handle::Open(file),
            file_id: info.file_id,
            unwritten_bytes: header,
            length: 0,
            synchronized_length: 0,
            start_time,
            muxer,
        };
        Ok((file, Draft { path, info }))
    }

    pub(crate) fn get_id(&self) -> u64 {
        self.file_id
    }

    /// Returns whether the file has the tracks and the room for `frames`.
    pub(crate) fn can_append(&self, frames: &[OutputFrame]) -> bool {
        self.length < MAX_FILE_BYTES && frames.iter().all(|frame| self.has_track(frame.kind))
    }

    fn has_track(&self, kind: MediaKind) -> bool {
        self.muxer.has_track(kind)
    }

    /// Appends a batch and returns the number of bytes written. After an error, only dropping is valid.
    pub(crate) fn append_batch(
        &mut self,
        frames: &[OutputFrame],
        changes: Vec<TimedChange>,
    ) -> io::Result<u64> {
        let events = Vec::from_iter(changes.into_iter().map(|(time, change)| RecordedEvent {
            time_ms: compute_offset_ms(time, self.start_time),
            change,
        }));
        let mut bytes = std::mem::take(&mut self.unwritten_bytes);
        let blocks = convert_to_blocks(frames, self.start_time);
        self.muxer.serialize_batch(&blocks, &events, &mut bytes)?;
        self.write_at_end(&bytes)?;
        self.length += bytes.len() as u64;
        if self.length > self.synchronized_length + MAX_UNSYNCHRONIZED_BYTES {
            self.synchronize()?;
        }
        Ok(bytes.len() as u64)
    }

    /// Makes what has been appended durable.
    pub(crate) fn synchronize(&mut self) -> io::Result<()> {
        self.synchronized_length = self.length;
        match &self.handle {
            Handle::Open(file) => file.sync_all(),
            Handle::Closed(_) => Ok(()),
        }
    }

    /// Writes the index and closes the file descriptor. A later append removes the index again.
    pub(crate) fn close(&mut self) -> io::Result<()> {
        if let Handle::Open(_) = self.handle {
            let (trailer, prefix) = self.muxer.serialize_index()?;
            self.write_at_end(&trailer)?;
            self.synchronize()?;
            // The file is valid with either prefix, so this write need not be synchronized.
            self.open_file()?.write_all_at(&prefix, 0)?;
            self.handle = Handle::Closed(self.length + trailer.len() as u64);
        }
        Ok(())
    }

    /// Writes all of `bytes` at the end of the file, or none.
    fn write_at_end(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (duration_offset, duration_bytes) = self.muxer.get_duration_field();
        let length = self.length;
        let file = self.open_file()?;
        (file.write_all_at(bytes, length)).inspect_err(|_| _ = file.set_len(length))?;
        file.write_all_at(&duration_bytes, duration_offset)?;
        // Writes to a deleted file succeed, and its disk space stays allocated until it is closed.
        match file.metadata()?.nlink() {
            0 => Err(self.build_missing_error()),
            _ => Ok(()),
        }
    }

    /// Fails unless a closed file is as it was closed.
    fn open_file(&mut self) -> io::Result<&File> {
        if let Handle::Closed(length) = self.handle {
            let file = File::options().read(true).write(true).open(&self.path);
            let is_unchanged = |file: &File| {
                file.metadata()
                    .is_ok_and(|metadata| metadata.len() == length)
                    && crate::read_file_id(file).is_ok_and(|id| id == Some(self.file_id))
            };
            let file =
                (file.ok().filter(is_unchanged)).ok_or_else(|| self.build_missing_error())?;
            // The header stops referring to the index before the index is overwritten.
            file.write_all_at(&serialize_unfinished_prefix()?, 0)?;
            file.sync_all()?;
            file.set_len(self.length)?;
            self.handle = Handle::Open(file);
        }
        match &self.handle {
            Handle::Open(file) => Ok(file),
            Handle::Closed(_) => unreachable!("the file was opened"),
        }
    }

    fn build_missing_error(&self) -> io::Error {
        let message = format!("the unfinished file {:?} was deleted or changed", self.path);
        io::Error::new(io::ErrorKind::NotFound, message)
    }
}

/// Returns the names that a file may have, in the order of preference. They never end.
pub(crate) fn iter_file_names(info: &SegmentInfo) -> impl Iterator<Item = String> + use<> {
    // XID_Continue comprises the letters, combining marks and digits of every script, and `_`.
    let date = humantime::format_rfc3339_seconds(info.start_time.max(SystemTime::UNIX_EPOCH));
    let name = &info.speaker_name[..info.speaker_name.floor_char_boundary(MAX_NAME_BYTES)];
    let stem = format!("{date}_{name}")
        .replace(|character| !unicode_ident::is_xid_continue(character), "-");
    (1..).map(move |suffix: u64| match suffix {
        1 => format!("{stem}.mkv"),
        _ => format!("{stem}_{suffix}.mkv"),
    })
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
