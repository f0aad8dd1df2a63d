//! The body of an audio packet: a header and a series of whole frames.

use std::time::Duration;

use bytes::BufMut;
use lectern_types::FrameIndex;

use super::Codec;
use crate::field::{write_block, write_field, write_signed_varint, write_varint};
use crate::lesson::{LogPosition, MAX_LOG_BYTES};
use crate::{MAX_BODY_BYTES, ParseError, Reader, WireTime};

const ECHO_FIELD: u8 = 1;

/// In the first entry: the index, the timestamp, and the longest age, log offset and length.
const MAX_ENTRY_HEADER_BYTES: usize = 4 + 4 + 8 + 8 + 2;

/// Largest Opus packet that fits one audio packet.
pub const MAX_AUDIO_FRAME_BYTES: usize =
    MAX_BODY_BYTES - AudioHeader::MAX_ENCODED_BYTES - MAX_ENTRY_HEADER_BYTES;

/// The start of an audio body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AudioHeader {
    /// The codec of every entry.
    pub codec: Codec,
    /// An upper bound of the channel delay with jitter. It is written rounded up to 1 ms.
    pub max_delay: Duration,
    /// The epoch of the base log that has the entries' records.
    pub log_epoch: u16,
    /// The echo of an earlier audio packet.
    pub echo: Option<EchoReport>,
}

/// When an audio packet came back to its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EchoReport {
    /// The low 16 bits of the packet's sequence number.
    pub sequence: u16,
    /// On the clock of the packet header's send time.
    pub arrival_time: WireTime,
}

impl AudioHeader {
    /// The most bytes that [`Self::write`] appends.
    pub const MAX_ENCODED_BYTES: usize = 16;

    /// Reads the start of a body.
    #[inline]
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let codec = Codec(reader.read_u8()?);
        let max_delay = Duration::from_millis(reader.read_u16()?.into());
        let log_epoch = LogPosition::read_epoch(reader)?;
        let (mut fields, mut echo) = (reader.read_block()?, None);
        while let Some((field_type, mut value)) = fields.read_field()? {
            if field_type == ECHO_FIELD {
                echo = Some(EchoReport {
                    sequence: value.read_u16()?,
                    arrival_time: WireTime(value.read_u32()?),
                });
            }
        }
        Ok(Self {
            codec,
            max_delay,
            log_epoch,
            echo,
        })
    }

    /// Appends the header to `body`.
    pub fn write(&self, body: &mut Vec<u8>) {
        let delay_ms = self.max_delay.as_micros().div_ceil(1000);
        body.put_u8(self.codec.0);
        body.put_u16(delay_ms.try_into().unwrap_or(u16::MAX));
        write_varint(body, self.log_epoch.into());
        write_block(body, |fields| {
            if let Some(echo) = self.echo {
                write_field(fields, ECHO_FIELD, |value| {
                    value.put_u16(echo.sequence);
                    value.put_u32(echo.arrival_time.0);
                });
            }
        });
    }
}

/// One copy of an audio frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AudioEntry<'a> {
    /// The frame's index in the audio stream.
    pub index: FrameIndex,
    /// The source's 48 kHz timestamp.
    pub rtp_timestamp: u32,
    /// The packet's send time minus the capture time, in 90 kHz ticks. It is exact, so every copy
    /// gives the same record.
    pub age_ticks: u32,
    /// The offset of the frame's record in the base log.
    pub log_offset: u64,
    /// One Opus packet of at most [`MAX_AUDIO_FRAME_BYTES`].
    pub data: &'a [u8],
}

impl<'a> AudioEntry<'a> {
    /// Reads the entry of a body that follows `previous`, or its first.
    #[inline]
    pub fn read(
        reader: &mut Reader<'a>,
        previous: Option<&AudioEntry<'_>>,
    ) -> Result<Self, ParseError> {
        let [index, rtp_timestamp, age_ticks, log_offset] = match previous {
            None => [
                reader.read_u32()?.into(),
                reader.read_u32()?.into(),
                reader.read_varint()?,
                reader.read_varint()?,
            ],
            Some(previous) => {
                let mut numbers = previous.list_numbers();
                for number in &mut numbers {
                    *number = number.wrapping_add_signed(reader.read_signed_varint()?);
                }
                numbers
            }
        };
        if log_offset >= MAX_LOG_BYTES {
            return Err(ParseError::Invalid("log offset"));
        }
        Ok(Self {
            index: FrameIndex(index as u32),
            rtp_timestamp: rtp_timestamp as u32,
            age_ticks: age_ticks as u32,
            log_offset,
            data: reader.read_block()?.read_remaining(),
        })
    }

    /// Appends the entry to `body`, after `previous` or as its first.
    pub fn write(&self, body: &mut Vec<u8>, previous: Option<&AudioEntry<'_>>) {
        match previous {
            None => {
                body.put_u32(self.index.0);
                body.put_u32(self.rtp_timestamp);
                write_varint(body, self.age_ticks.into());
                write_varint(body, self.log_offset);
            }
            Some(previous) => {
                for (number, previous) in
                    self.list_numbers().into_iter().zip(previous.list_numbers())
                {
                    write_signed_varint(body, number.wrapping_sub(previous) as i64);
                }
            }
        }
        write_varint(body, self.data.len() as u64);
        body.put_slice(self.data);
    }

    #[inline]
    fn list_numbers(&self) -> [u64; 4] {
        [
            self.index.0.into(),
            self.rtp_timestamp.into(),
            self.age_ticks.into(),
            self.log_offset,
        ]
    }
}
