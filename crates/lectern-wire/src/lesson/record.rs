//! A record of a lesson's log: a type, a length, a capture time, content and a checksum.

use bytes::{BufMut, Bytes};
use lectern_types::{
    Focus, FrameIndex, LogId, MediaKind, PagePosition, PictureCodec, Pointer, SceneId,
};

pub use super::event::{ClockSample, RequestHistory, Status, TurnEnd, UnansweredRequest};
use super::event::{read_focus, read_pointer, write_focus, write_pointer};
use crate::field::{get_varint_length, write_varint};
use crate::media::Codec;
use crate::{ParseError, Reader, WireTime};

/// No record is longer. It covers the largest frame.
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// The bytes that suffice for [`Record::read_length`]. No record is shorter.
pub const RECORD_PREFIX_BYTES: usize = 5;

const AUDIO_TYPE: u8 = 1;
const VIDEO_TYPE: u8 = 2;
const SCREEN_TYPE: u8 = 3;
const PAGE_TYPE: u8 = 4;
const STATUS_TYPE: u8 = 5;
const POINTER_TYPE: u8 = 6;
const FOCUS_TYPE: u8 = 7;
const END_TYPE: u8 = 8;
const REQUESTS_TYPE: u8 = 9;

const CHECKSUM_BYTES: usize = 4;
const DISCARDABLE_FLAG: u8 = 0x01;

/// One entry of a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// When the frame was captured or the event happened, on the speaker's clock.
    pub capture_time: WireTime,
    /// The frame or the event.
    pub content: RecordContent,
}

/// What a [`Record`] holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecordContent {
    /// An audio frame.
    Audio(AudioFrame),
    /// A camera or screen frame.
    Picture(PictureFrame),
    /// Who speaks, and in which seminar. It holds until the next one.
    Status(Status),
    /// The speaker's pointer, or `None` while it is hidden. It holds until the next one.
    Pointer(Option<Pointer>),
    /// The speaker's focus areas. They hold until the next ones.
    Focus(Focus),
    /// The presenter's requests to speakers.
    Requests(RequestHistory),
    /// The last record of a base log.
    End(TurnEnd),
    /// A record of this type, which a later release defines.
    Unknown(u8, Bytes),
}

/// One Opus packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AudioFrame {
    /// The frame's index in the audio stream.
    pub index: FrameIndex,
    /// The source's 48 kHz timestamp.
    pub rtp_timestamp: u32,
    /// The Opus packet.
    pub data: Bytes,
}

/// One encoded picture. A deck's page is its full frame, decrypted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PictureFrame {
    /// [`MediaKind::Video`] or [`MediaKind::Screen`].
    pub kind: MediaKind,
    /// The encoding of `data`.
    pub codec: PictureCodec,
    /// The frame's index in its stream. The screen's frames are in two logs, and this orders them.
    pub index: FrameIndex,
    /// The source's 90 kHz timestamp.
    pub rtp_timestamp: u32,
    /// Distance in frames to the newest frame that decoding requires; 0 for a keyframe.
    pub reference_distance: u16,
    /// The scene of a screen frame.
    pub scene: SceneId,
    /// Whether no later frame depends on this one.
    pub is_discardable: bool,
    /// The page of a deck that a screen frame shows.
    pub page: Option<PagePosition>,
    /// The access unit or temporal unit.
    pub data: Bytes,
}

impl Record {
    /// Returns the length of the result of [`Self::encode`].
    pub fn get_encoded_length(&self) -> usize {
        let (_, fields, data) = self.split_content();
        let content_bytes = fields.len() + data.len();
        1 + get_varint_length(content_bytes as u64) + content_bytes + CHECKSUM_BYTES
    }

    /// Returns the bytes that `log` has from `offset` on if this record starts there.
    pub fn encode(&self, log: LogId, offset: u64) -> Vec<u8> {
        let (record_type, fields, data) = self.split_content();
        let content_bytes = fields.len() + data.len();
        let mut bytes = Vec::with_capacity(RECORD_PREFIX_BYTES + content_bytes + CHECKSUM_BYTES);
        bytes.put_u8(record_type);
        write_varint(&mut bytes, content_bytes as u64);
        bytes.put_slice(&fields);
        bytes.put_slice(data);
        bytes.put_u32(compute_checksum(log, offset, &bytes));
        bytes
    }

    /// Returns the length of the record that starts with `prefix`, without verifying it.
    pub fn read_length(prefix: &[u8]) -> Result<usize, ParseError> {
        let mut reader = Reader::new(prefix);
        if reader.read_u8()? == 0 {
            return Err(ParseError::Invalid("record type"));
        }
        let content_bytes = reader.read_varint()?;
        let header_bytes = prefix.len() - reader.read_remaining().len();
        usize::try_from(content_bytes + (header_bytes + CHECKSUM_BYTES) as u64)
            .ok()
            .filter(|&length| length <= MAX_RECORD_BYTES)
            .ok_or(ParseError::Invalid("record length"))
    }

    /// Returns the length of the record at the start of `bytes`, if its checksum shows that it
    /// starts at `offset` of `log`.
    pub fn verify(log: LogId, offset: u64, bytes: &[u8]) -> Result<usize, ParseError> {
        let length = Self::read_length(bytes)?;
        let mut reader = Reader::new(bytes);
        let covered_bytes = reader.read_bytes(length - CHECKSUM_BYTES)?;
        if reader.read_u32()? != compute_checksum(log, offset, covered_bytes) {
            return Err(ParseError::Invalid("record checksum"));
        }
        Ok(length)
    }

    /// Parses the record at the start of `bytes`, which are those of `log` from `offset` on, and
    /// returns it with its length. A frame shares the memory of `bytes`.
    pub fn parse(log: LogId, offset: u64, bytes: &Bytes) -> Result<(Self, usize), ParseError> {
        let length = Self::verify(log, offset, bytes)?;
        let mut reader = Reader::new(bytes);
        let record_type = reader.read_u8()?;
        let reader = &mut reader.read_block()?;
        let capture_time = WireTime(reader.read_u32()?);
        let content = match record_type {
            AUDIO_TYPE => RecordContent::Audio(AudioFrame {
                index: FrameIndex(reader.read_u32()?),
                rtp_timestamp: reader.read_u32()?,
                data: bytes.slice_ref(reader.read_remaining()),
            }),
            VIDEO_TYPE | SCREEN_TYPE | PAGE_TYPE => {
                RecordContent::Picture(PictureFrame::read(record_type, reader, bytes)?)
            }
            STATUS_TYPE => RecordContent::Status(Status::read(reader)?),
            POINTER_TYPE => RecordContent::Pointer(read_pointer(reader)?),
            FOCUS_TYPE => RecordContent::Focus(read_focus(reader)?),
            REQUESTS_TYPE => RecordContent::Requests(RequestHistory::read(reader)?),
            END_TYPE => RecordContent::End(TurnEnd::read(reader)?),
            _ => RecordContent::Unknown(record_type, bytes.slice_ref(reader.read_remaining())),
        };
        let record = Self {
            capture_time,
            content,
        };
        Ok((record, length))
    }

    /// Returns the record's type, the bytes between its length and its frame, and the frame.
    fn split_content(&self) -> (u8, Vec<u8>, &[u8]) {
        let mut fields = Vec::with_capacity(32);
        fields.put_u32(self.capture_time.0);
        let (record_type, data): (u8, &[u8]) = match &self.content {
            RecordContent::Audio(frame) => {
                fields.put_u32(frame.index.0);
                fields.put_u32(frame.rtp_timestamp);
                (AUDIO_TYPE, &frame.data)
            }
            RecordContent::Picture(frame) => (frame.write_fields(&mut fields), &frame.data),
            RecordContent::Status(status) => {
                status.write(&mut fields);
                (STATUS_TYPE, &[])
            }
            RecordContent::Pointer(pointer) => {
                write_pointer(&mut fields, *pointer);
                (POINTER_TYPE, &[])
            }
            RecordContent::Focus(focus) => {
                write_focus(&mut fields, focus);
                (FOCUS_TYPE, &[])
            }
            RecordContent::Requests(history) => {
                history.write(&mut fields);
                (REQUESTS_TYPE, &[])
            }
            RecordContent::End(end) => {
                end.write(&mut fields);
                (END_TYPE, &[])
            }
            RecordContent::Unknown(record_type, data) => (*record_type, data),
        };
        (record_type, fields, data)
    }
}

impl PictureFrame {
    fn read(record_type: u8, reader: &mut Reader<'_>, bytes: &Bytes) -> Result<Self, ParseError> {
        let codec = Codec(reader.read_u8()?).to_picture_codec();
        Ok(Self {
            kind: match record_type {
                VIDEO_TYPE => MediaKind::Video,
                _ => MediaKind::Screen,
            },
            codec: codec.ok_or(ParseError::Unsupported("video codec"))?,
            index: FrameIndex(reader.read_u32()?),
            rtp_timestamp: reader.read_u32()?,
            reference_distance: reader.read_u16()?,
            scene: SceneId(reader.read_u16()?),
            is_discardable: reader.read_u8()? & DISCARDABLE_FLAG != 0,
            page: match record_type {
                PAGE_TYPE => Some(crate::media::read_page_position(reader)?),
                _ => None,
            },
            data: bytes.slice_ref(reader.read_remaining()),
        })
    }

    /// Appends everything but `data`, and returns the record's type.
    fn write_fields(&self, fields: &mut Vec<u8>) -> u8 {
        fields.put_u8(Codec::from(self.codec).0);
        fields.put_u32(self.index.0);
        fields.put_u32(self.rtp_timestamp);
        fields.put_u16(self.reference_distance);
        fields.put_u16(self.scene.0);
        fields.put_u8(u8::from(self.is_discardable) * DISCARDABLE_FLAG);
        match (self.page, self.kind) {
            (Some(page), _) => {
                crate::media::write_page_position(fields, page);
                PAGE_TYPE
            }
            (None, MediaKind::Video) => VIDEO_TYPE,
            (None, _) => SCREEN_TYPE,
        }
    }
}

/// The checksum covers the record's position, so bytes from anywhere else fail it, and a reader can
/// search for the first record after a gap.
fn compute_checksum(log: LogId, offset: u64, covered_bytes: &[u8]) -> u32 {
    let mut position = [0; 20];
    let mut writer = &mut position[..];
    writer.put_u8(log.turn.grant.slot.into());
    writer.put_u64(log.turn.grant.nonce);
    writer.put_u16(log.turn.epoch);
    writer.put_u8(log.layer as u8);
    writer.put_u64(offset);
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&position);
    hasher.update(covered_bytes);
    hasher.finalize()
}

#[cfg(test)]
mod tests;
