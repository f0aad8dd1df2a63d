//! The files that hold a log's bytes, each at its offset.
//!
//! A file system without sparse files fills the space before a write with zeros. Segments bound that
//! cost for a station that joins late.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use lectern_types::{Layer, LogId, TurnId};

use super::{LogDirectory, TurnRanges};

const SEGMENT_BYTES: u64 = 8 << 20;
/// Covers the 25 minutes of a film and a camera that one repair packet may combine.
const MAX_OPEN_FILE_COUNT: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub log: LogId,
    index: u64,
}

impl SegmentId {
    pub(crate) fn get_path(self, directory: &LogDirectory) -> PathBuf {
        let name = format!("{}-{}.log", self.log.layer.as_str(), self.index);
        directory.get_turn_path(self.log.turn).join(name)
    }
}

/// Returns each segment that has a part of `range`, and that part's range in the file.
pub(crate) fn split_range(
    log: LogId,
    range: Range<u64>,
) -> impl Iterator<Item = (SegmentId, Range<u64>)> {
    let indices = range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES);
    indices.map(move |index| {
        let start = index * SEGMENT_BYTES;
        let part = range.start.saturating_sub(start)..SEGMENT_BYTES.min(range.end - start);
        (SegmentId { log, index }, part)
    })
}

/// Returns the segments that have a part of `ranges`, each with the end of its last such part.
pub(crate) fn list_segments(turn: TurnId, ranges: &TurnRanges) -> BTreeMap<SegmentId, u64> {
    let parts = (Layer::ALL.into_iter().zip(ranges)).flat_map(|(layer, ranges)| {
        (ranges.iter()).flat_map(move |range| split_range(turn.get_log(layer), range.clone()))
    });
    let mut segments = BTreeMap::new();
    segments.extend(parts.map(|(segment, part)| (segment, part.end)));
    segments
}

struct OpenSegment {
    id: SegmentId,
    file: File,
    is_writable: bool,
}

/// Positioned access to existing segments. The most recently used files stay open.
pub(crate) struct SegmentFiles {
    pub directory: LogDirectory,
    /// The most recently used one is last.
    open_segments: Vec<OpenSegment>,
}

impl SegmentFiles {
    pub(crate) fn new(directory: LogDirectory) -> Self {
        Self {
            directory,
            open_segments: Vec::new(),
        }
    }

    pub(crate) fn read_bytes(
        &mut self,
        log: LogId,
        offset: u64,
        mut buffer: &mut [u8],
    ) -> io::Result<()> {
        for (id, part) in split_range(log, offset..offset + buffer.len() as u64) {
            let (head, tail) = buffer.split_at_mut((part.end - part.start) as usize);
            self.open_file(id, false)?.read_exact_at(head, part.start)?;
            buffer = tail;
        }
        Ok(())
    }

    pub(crate) fn write_bytes(
        &mut self,
        log: LogId,
        offset: u64,
        mut bytes: &[u8],
    ) -> io::Result<()> {
        for (id, part) in split_range(log, offset..offset + bytes.len() as u64) {
            let (head, tail) = bytes.split_at((part.end - part.start) as usize);
            self.open_file(id, true)?.write_all_at(head, part.start)?;
            bytes = tail;
        }
        Ok(())
    }

    /// Lets the disk be unmounted.
    pub(crate) fn close_files(&mut self) {
        self.open_segments.clear();
    }

    fn open_file(&mut self, id: SegmentId, is_writable: bool) -> io::Result<&File> {
        let index = self.open_segments.iter().rposition(|open| open.id == id);
        let segment = match index.map(|index| self.open_segments.remove(index)) {
            Some(segment) if segment.is_writable || !is_writable => segment,
            _ => OpenSegment {
                id,
                file: (File::options().read(true).write(is_writable))
                    .open(id.get_path(&self.directory))?,
                is_writable,
            },
        };
        if self.open_segments.len() == MAX_OPEN_FILE_COUNT {
            self.open_segments.remove(0);
        }
        self.open_segments.push(segment);
        Ok(&self.open_segments[self.open_segments.len() - 1].file)
    }
}
