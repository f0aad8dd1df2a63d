//! The clear header: an RFC 3550 header followed by the format version and the grant.

use bytes::BufMut;
use lectern_types::{GrantId, LocalTime, MediaKind, Slot, SourceId};
use serde::{Deserialize, Serialize};

use crate::{FORMAT_VERSION, HEADER_BYTES, ParseError, Reader};

/// RTP version 2 with no padding, extension or contributing source.
const RTP_FIRST_BYTE: u8 = 0x80;
/// The RTP payload type of the first [`PacketKind`].
const FIRST_PAYLOAD_TYPE: u8 = 100;
/// Payload types from this one on may be sent by a station that does not hold the slot.
const FIRST_CONTENTION_PAYLOAD_TYPE: u8 = 120;
/// The format version is in the upper six bits of its byte, in every version.
const VERSION_SHIFT: u8 = 2;

/// The content of a packet, sent as its RTP payload type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PacketKind {
    /// A request for a slot.
    Claim,
    /// Slot and presenter state.
    Control,
    /// Soft state.
    State,
    /// Audio frames.
    Audio,
    /// Video symbols.
    Video,
    /// Screen symbols.
    Screen,
    /// A file's descriptor or symbol.
    File,
    /// The events of a lesson's logs, or their repair.
    Lesson,
    /// A question, a withdrawal or an answer, in a turn of a free slot.
    Submission,
    /// A payload type that a later release defines. It is authenticated and then skipped.
    Unknown(u8),
}

impl PacketKind {
    /// The number of payload types, defined or not.
    pub const COUNT: usize = 28;

    /// Every defined kind, in order of payload type.
    pub const ALL: [Self; 9] = [
        Self::Claim,
        Self::Control,
        Self::State,
        Self::Audio,
        Self::Video,
        Self::Screen,
        Self::File,
        Self::Lesson,
        Self::Submission,
    ];

    /// Returns whether packets of this kind count against the control budget.
    pub const fn is_control(self) -> bool {
        self.media_kind().is_none() && !matches!(self, Self::File | Self::Lesson)
    }

    /// Returns the stream that a media packet belongs to.
    pub const fn media_kind(self) -> Option<MediaKind> {
        match self {
            Self::Claim
            | Self::Control
            | Self::State
            | Self::File
            | Self::Lesson
            | Self::Submission
            | Self::Unknown(_) => None,
            Self::Audio => Some(MediaKind::Audio),
            Self::Video => Some(MediaKind::Video),
            Self::Screen => Some(MediaKind::Screen),
        }
    }

    /// Returns the RTP payload type.
    pub const fn payload_type(self) -> u8 {
        match self {
            Self::Claim => 100,
            Self::Control => 101,
            Self::State => 102,
            Self::Audio => 103,
            Self::Video => 104,
            Self::Screen => 105,
            Self::File => 106,
            Self::Lesson => 107,
            Self::Submission => FIRST_CONTENTION_PAYLOAD_TYPE,
            Self::Unknown(payload_type) => payload_type,
        }
    }

    /// Returns a table index below [`Self::COUNT`].
    #[inline]
    pub const fn index(self) -> usize {
        (self.payload_type() - FIRST_PAYLOAD_TYPE) as usize
    }

    /// Returns whether the packet is of an unknown kind that says nothing about the slot's holder.
    pub const fn is_unknown_contention(self) -> bool {
        matches!(self, Self::Unknown(FIRST_CONTENTION_PAYLOAD_TYPE..))
    }

    #[inline]
    fn parse(payload_type: u8) -> Result<Self, ParseError> {
        let index = usize::from(payload_type.wrapping_sub(FIRST_PAYLOAD_TYPE));
        let mut kinds = Self::ALL.into_iter();
        match kinds.find(|kind| kind.payload_type() == payload_type) {
            Some(kind) => Ok(kind),
            None if index < Self::COUNT => Ok(Self::Unknown(payload_type)),
            None => Err(ParseError::Invalid("payload type")),
        }
    }
}

impl From<MediaKind> for PacketKind {
    fn from(kind: MediaKind) -> Self {
        match kind {
            MediaKind::Audio => Self::Audio,
            MediaKind::Video => Self::Video,
            MediaKind::Screen => Self::Screen,
        }
    }
}

/// An instant on the sender's clock, in 90 kHz ticks. It wraps every 13.3 hours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WireTime(pub u32);

impl WireTime {
    /// Returns the signed microseconds from `earlier`, for instants less than 6.6 hours apart.
    #[inline]
    pub fn micros_since(self, earlier: Self) -> i64 {
        i64::from(self.0.wrapping_sub(earlier.0) as i32) * 100 / 9
    }
}

impl From<LocalTime> for WireTime {
    #[inline]
    fn from(time: LocalTime) -> Self {
        Self((time.as_micros() * 9).div_euclid(100) as u32)
    }
}

/// The authenticated but unencrypted start of every packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Header {
    /// The format of the body.
    pub kind: PacketKind,
    /// The sender.
    pub grant: GrantId,
    /// The RTP synchronization source.
    pub source_id: SourceId,
    /// The 40-bit count of the sender's packets of this kind. A grant may start at any value.
    pub sequence: u64,
    /// When the packet was sent.
    pub send_time: WireTime,
}

impl Header {
    /// Parses the first [`HEADER_BYTES`] of `packet` without authenticating them.
    #[inline]
    pub fn parse(packet: &[u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(packet);
        let [first_byte, payload_type] = reader.read_array()?;
        let sequence_low = reader.read_u16()?;
        let send_time = WireTime(reader.read_u32()?);
        let source_id = SourceId(reader.read_u32()?);
        let version_byte = reader.read_u8()?;
        let slot_index = reader.read_u8()?;
        let sequence_high = reader.read_u24()?;
        let nonce = reader.read_u64()?;

        if first_byte != RTP_FIRST_BYTE {
            return Err(ParseError::Invalid("RTP version"));
        }
        match version_byte >> VERSION_SHIFT {
            FORMAT_VERSION if version_byte == FORMAT_VERSION << VERSION_SHIFT => {}
            0 | FORMAT_VERSION => return Err(ParseError::Invalid("format version")),
            version => return Err(ParseError::Version(version)),
        }
        let kind = PacketKind::parse(payload_type)?;
        let slot = *Slot::ALL
            .get(usize::from(slot_index))
            .ok_or(ParseError::Unsupported("slot"))?;
        Ok(Self {
            kind,
            grant: GrantId { slot, nonce },
            source_id,
            sequence: u64::from(sequence_high) << 16 | u64::from(sequence_low),
            send_time,
        })
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut writer = &mut bytes[..];
        writer.put_slice(&[RTP_FIRST_BYTE, self.kind.payload_type()]);
        writer.put_u16(self.sequence as u16);
        writer.put_u32(self.send_time.0);
        writer.put_u32(self.source_id.0);
        writer.put_slice(&[FORMAT_VERSION << VERSION_SHIFT, self.grant.slot.into()]);
        writer.put_uint(self.sequence >> 16, 3);
        writer.put_u64(self.grant.nonce);
        bytes
    }
}
