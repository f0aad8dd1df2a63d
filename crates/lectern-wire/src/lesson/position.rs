//! The position of a record among the logs of one grant.

use lectern_types::{GrantId, Layer, LogId, TurnId};

use crate::field::write_varint;
use crate::{ParseError, Reader};

/// No log is longer. A stream of 5,000 kbit/s takes 20 days to reach it.
pub const MAX_LOG_BYTES: u64 = 1 << 40;
/// The layer is in the low bits of the integer that has the epoch.
const LAYER_BIT_COUNT: u32 = 2;

/// Where bytes belong in the logs of the grant that sends them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogPosition {
    /// See [`TurnId::epoch`].
    pub epoch: u16,
    /// The log of that turn.
    pub layer: Layer,
    /// The offset of the first byte, below [`MAX_LOG_BYTES`].
    pub offset: u64,
}

impl LogPosition {
    /// Returns the log that the position names in a packet of `grant`.
    pub fn get_log(self, grant: GrantId) -> LogId {
        let epoch = self.epoch;
        TurnId { grant, epoch }.get_log(self.layer)
    }

    #[inline]
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let value = reader.read_varint()?;
        let layer = Layer::ALL.get(value as usize % (1 << LAYER_BIT_COUNT));
        Ok(Self {
            epoch: convert_epoch(value >> LAYER_BIT_COUNT)?,
            layer: *layer.ok_or(ParseError::Unsupported("log layer"))?,
            offset: Self::read_offset(reader)?,
        })
    }

    pub(crate) fn write(self, body: &mut Vec<u8>) {
        write_varint(
            body,
            u64::from(self.epoch) << LAYER_BIT_COUNT | self.layer as u64,
        );
        write_varint(body, self.offset);
    }

    #[inline]
    pub(crate) fn read_epoch(reader: &mut Reader<'_>) -> Result<u16, ParseError> {
        convert_epoch(reader.read_varint()?)
    }

    #[inline]
    pub(crate) fn read_offset(reader: &mut Reader<'_>) -> Result<u64, ParseError> {
        match reader.read_varint()? {
            offset @ ..MAX_LOG_BYTES => Ok(offset),
            _ => Err(ParseError::Invalid("log offset")),
        }
    }
}

fn convert_epoch(value: u64) -> Result<u16, ParseError> {
    value.try_into().or(Err(ParseError::Invalid("log epoch")))
}
