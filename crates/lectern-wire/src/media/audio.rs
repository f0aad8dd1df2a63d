//! The body of an audio packet: a header and a series of self-contained entries.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::FrameIndex;

use super::Codec;
use crate::field::write_block;
use crate::{MAX_BODY_BYTES, ParseError, Reader};

const ENTRY_HEADER_BYTES: usize = 12;
const AGE_UNIT: Duration = Duration::from_micros(100);

/// Largest Opus packet that fits one audio packet.
pub const MAX_AUDIO_FRAME_BYTES: usize =
    MAX_BODY_BYTES - AudioHeader::ENCODED_BYTES - ENTRY_HEADER_BYTES;

/// The start of an audio body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AudioHeader {
    /// The codec of every entry.
    pub codec: Codec,
    /// An upper bound of the channel delay with jitter. It is written rounded up to 1 ms.
    pub max_delay: Duration,
}

impl AudioHeader {
    /// The number of bytes that [`Self::write`] appends.
    pub const ENCODED_BYTES: usize = 4;

    /// Reads the start of a body.
    #[inline]
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let codec = Codec(reader.read_u8()?);
        let max_delay = Duration::from_millis(reader.read_u16()?.into());
        let _unknown_fields = reader.read_block()?;
        Ok(Self { codec, max_delay })
    }

    /// Appends the header to `body`.
    pub fn write(&self, body: &mut Vec<u8>) {
        let delay_ms = self.max_delay.as_micros().div_ceil(1000);
        body.put_u8(self.codec.0);
        body.put_u16(delay_ms.try_into().unwrap_or(u16::MAX));
        write_block(body, |_fields| {});
    }
}

/// One copy of an audio frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AudioEntry<'a> {
    /// The frame's index in the audio stream.
    pub index: FrameIndex,
    /// The source's 48 kHz timestamp.
    pub rtp_timestamp: u32,
    /// Time from capture to the packet's send time. It is written rounded up to 0.1 ms and
    /// saturates at 6.5535 s.
    pub age: Duration,
    /// One Opus packet of at most [`MAX_AUDIO_FRAME_BYTES`].
    pub data: &'a [u8],
}

impl<'a> AudioEntry<'a> {
    /// Reads the next entry of a body.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        Ok(Self {
            index: FrameIndex(reader.read_u32()?),
            rtp_timestamp: reader.read_u32()?,
            age: AGE_UNIT * reader.read_u16()?.into(),
            data: {
                let length = reader.read_u16()?;
                reader.read_bytes(length.into())?
            },
        })
    }

    /// Returns the number of bytes that [`Self::write`] appends.
    pub fn get_encoded_length(&self) -> usize {
        ENTRY_HEADER_BYTES + self.data.len()
    }

    /// Appends the entry to `body`.
    pub fn write(&self, body: &mut Vec<u8>) {
        let age_units = self.age.as_micros().div_ceil(AGE_UNIT.as_micros());
        body.put_u32(self.index.0);
        body.put_u32(self.rtp_timestamp);
        body.put_u16(age_units.try_into().unwrap_or(u16::MAX));
        body.put_u16(self.data.len() as u16);
        body.put_slice(self.data);
    }
}
