//! The content of source symbols: fragments of a frame header followed by an access unit.

use bytes::BufMut;
use lectern_types::{FrameIndex, SceneId};

use super::Codec;
use crate::field::write_block;
use crate::lesson::LogPosition;
use crate::{ParseError, Reader, WireTime};

const FRAGMENT_HEADER_BYTES: usize = 4;
const LAST_FRAGMENT_FLAG: u16 = 0x8000;
const DISCARDABLE_FLAG: u8 = 0x01;

/// One source symbol. It states its own length, so it parses equally with trailing padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    /// Position in the frame, from 0.
    pub index: u16,
    /// Whether this fragment ends the frame.
    pub is_last: bool,
    /// A part of the [`FrameHeader`] and the access unit that follows it.
    pub payload: &'a [u8],
}

impl<'a> Fragment<'a> {
    /// Parses a received or recovered source symbol.
    #[inline]
    pub fn parse(symbol: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(symbol);
        let position = reader.read_u16()?;
        let length = reader.read_u16()?;
        Ok(Self {
            index: position & !LAST_FRAGMENT_FLAG,
            is_last: position & LAST_FRAGMENT_FLAG != 0,
            payload: reader.read_bytes(length.into())?,
        })
    }

    fn write(&self, symbols: &mut Vec<u8>) {
        symbols.put_u16(self.index | (u16::from(self.is_last) * LAST_FRAGMENT_FLAG));
        symbols.put_u16(self.payload.len() as u16);
        symbols.put_slice(self.payload);
    }
}

/// Describes a video or screen frame. It precedes the access unit inside the erasure code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHeader {
    /// The codec of the frame.
    pub codec: Codec,
    /// The frame's index in its stream.
    pub index: FrameIndex,
    /// Capture time on the sender's clock.
    pub capture_time: WireTime,
    /// The source's 90 kHz timestamp.
    pub rtp_timestamp: u32,
    /// Distance in frames to the newest frame that decoding requires; 0 for a keyframe.
    pub reference_distance: u16,
    /// The scene of a screen frame.
    pub scene: SceneId,
    /// Whether no later frame depends on this one.
    pub is_discardable: bool,
    /// Where the frame's record is. That of a page turn has the page's full frame.
    pub log_position: LogPosition,
}

impl FrameHeader {
    /// Reads the header from the start of a frame's concatenated fragment payloads.
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let header = Self {
            codec: Codec(reader.read_u8()?),
            index: FrameIndex(reader.read_u32()?),
            capture_time: WireTime(reader.read_u32()?),
            rtp_timestamp: reader.read_u32()?,
            reference_distance: reader.read_u16()?,
            scene: SceneId(reader.read_u16()?),
            is_discardable: reader.read_u8()? & DISCARDABLE_FLAG != 0,
            log_position: LogPosition::read(reader)?,
        };
        let _unknown_fields = reader.read_block()?;
        Ok(header)
    }

    /// Returns the index of the frame that this one references, or `None` for a keyframe.
    pub fn get_reference_index(&self) -> Option<FrameIndex> {
        let distance = u32::from(self.reference_distance);
        (distance > 0).then(|| FrameIndex(self.index.0.wrapping_sub(distance)))
    }

    /// Returns the frame's source symbols, concatenated. All but the last are `symbol_bytes` long.
    pub fn encode_symbols(&self, access_unit: &[u8], symbol_bytes: usize) -> Vec<u8> {
        let mut content = Vec::new();
        content.put_u8(self.codec.0);
        content.put_u32(self.index.0);
        content.put_u32(self.capture_time.0);
        content.put_u32(self.rtp_timestamp);
        content.put_u16(self.reference_distance);
        content.put_u16(self.scene.0);
        content.put_u8(u8::from(self.is_discardable) * DISCARDABLE_FLAG);
        self.log_position.write(&mut content);
        write_block(&mut content, |_fields| {});
        content.put_slice(access_unit);

        let payloads = content.chunks(symbol_bytes - FRAGMENT_HEADER_BYTES);
        let fragment_count = payloads.len();
        let mut symbols = Vec::with_capacity(fragment_count * symbol_bytes);
        for (index, payload) in (0..).zip(payloads) {
            let is_last = usize::from(index) + 1 == fragment_count;
            Fragment {
                index,
                is_last,
                payload,
            }
            .write(&mut symbols);
        }
        symbols
    }
}
