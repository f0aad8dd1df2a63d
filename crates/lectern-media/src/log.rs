//! The records that frames become in the lesson's logs, and the offsets that a sender gives them.

use bytes::Bytes;
use lectern_types::{Layer, LocalTime, MediaKind, PagePosition};
use lectern_wire::lesson::LogPosition;
use lectern_wire::lesson::record::{PictureFrame, Record, RecordContent};
use lectern_wire::media::FrameHeader;

/// A record and its position in the logs of its grant.
#[derive(Clone, Debug)]
pub struct LogEntry {
    /// Where the record starts.
    pub position: LogPosition,
    /// The record.
    pub record: Record,
    /// The record's capture time on this station's clock.
    pub capture_time: LocalTime,
}

/// The entries that the caller has not taken.
#[derive(Debug, Default)]
pub(crate) struct EntryQueue {
    /// Whether entries are kept at all.
    pub is_enabled: bool,
    entries: Vec<LogEntry>,
}

impl EntryQueue {
    /// Adds the entry that `build_entry` returns, if entries are kept.
    #[inline]
    pub fn push_entry(&mut self, build_entry: impl FnOnce() -> Option<LogEntry>) {
        if self.is_enabled {
            self.entries.extend(build_entry());
        }
    }

    #[inline]
    pub fn take_entries(&mut self) -> impl Iterator<Item = LogEntry> {
        self.entries.drain(..)
    }
}

/// The ends of the three logs of a sender's turn.
#[derive(Debug, Default)]
pub struct LogWriter {
    pub(crate) epoch: u16,
    lengths: [u64; Layer::ALL.len()],
    entries: EntryQueue,
}

impl LogWriter {
    /// Returns the position of the next record of `layer`.
    pub fn get_end(&self, layer: Layer) -> LogPosition {
        LogPosition {
            epoch: self.epoch,
            layer,
            offset: self.lengths[layer as usize],
        }
    }

    /// Appends a record of `content` to the log of `layer`, and returns it.
    pub fn append_record(
        &mut self,
        layer: Layer,
        capture_time: LocalTime,
        content: RecordContent,
    ) -> LogEntry {
        let record = Record {
            capture_time: capture_time.into(),
            content,
        };
        let position = self.get_end(layer);
        self.lengths[layer as usize] += record.get_encoded_length() as u64;
        let entry = LogEntry {
            position,
            record,
            capture_time,
        };
        self.entries.push_entry(|| Some(entry.clone()));
        entry
    }

    /// Sets whether records are kept for [`Self::take_entries`]. They get offsets in any case.
    pub fn set_entries_kept(&mut self, is_kept: bool) {
        self.entries.is_enabled = is_kept;
    }

    /// Returns the records since the previous call.
    pub fn take_entries(&mut self) -> impl Iterator<Item = LogEntry> {
        self.entries.take_entries()
    }
}

/// Returns the record content of the frame with `header`, unless its codec is no picture codec.
/// Senders and receivers both use this, so their logs are equal.
pub(crate) fn build_picture_content(
    kind: MediaKind,
    header: &FrameHeader,
    page: Option<PagePosition>,
    data: &Bytes,
) -> Option<RecordContent> {
    Some(RecordContent::Picture(PictureFrame {
        kind,
        codec: header.codec.to_picture_codec()?,
        index: header.index,
        rtp_timestamp: header.rtp_timestamp,
        reference_distance: header.reference_distance,
        scene: header.scene,
        is_discardable: header.is_discardable,
        page,
        data: data.clone(),
    }))
}
