//! Names one symbol of an object: a byte string that is sent ahead of its use.

use bytes::BufMut;

use crate::{ParseError, Reader};

/// The largest object.
pub const MAX_OBJECT_BYTES: usize = 1 << 20;
pub(super) const OBJECT_HEADER_BYTES: usize = 9;

const URGENT_FLAG: u32 = 1 << 23;

/// Identifies an object within a grant. It is never used for other content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectId(pub u32);

/// Describes the object's symbol in a [`super::SymbolBody::Object`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectHeader {
    /// The object.
    pub id: ObjectId,
    /// Its length, from 1 to [`MAX_OBJECT_BYTES`].
    pub object_bytes: usize,
    /// Whether the object is needed soon, so that a full cache makes room for it.
    pub is_urgent: bool,
    /// The symbol's number in the block code.
    pub symbol_number: u16,
}

impl ObjectHeader {
    #[inline]
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let id = ObjectId(reader.read_u32()?);
        let length_field = reader.read_u24()?;
        let object_bytes = (length_field & !URGENT_FLAG) as usize;
        if !(1..=MAX_OBJECT_BYTES).contains(&object_bytes) {
            return Err(ParseError::Invalid("object length"));
        }
        Ok(Self {
            id,
            object_bytes,
            is_urgent: length_field & URGENT_FLAG != 0,
            symbol_number: reader.read_u16()?,
        })
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        let length_field = self.object_bytes as u32 | (u32::from(self.is_urgent) * URGENT_FLAG);
        body.put_u32(self.id.0);
        body.put_uint(length_field.into(), 3);
        body.put_u16(self.symbol_number);
    }
}
