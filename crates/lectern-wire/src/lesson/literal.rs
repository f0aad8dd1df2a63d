//! Uncoded bytes of the sender's own logs. They carry the events, which no media packet has.

use bytes::BufMut;

use super::LogPosition;
use crate::field::{write_field, write_varint};
use crate::{ParseError, Reader};

/// The first byte of a lesson packet's body that has literals.
pub const LITERAL_BODY_TYPE: u8 = 0;
/// The most bytes that [`Literal::write`] adds to those of the log.
pub const MAX_LITERAL_HEADER_BYTES: usize = 14;
/// The bytes of a release before its fields: its type and its flags.
const RELEASE_HEADER_BYTES: usize = 2;
const RELEASE_LITERAL_FIELD: u8 = 1;

/// Consecutive bytes of a log of the packet's grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Literal<'a> {
    /// Where the bytes belong.
    pub position: LogPosition,
    /// The bytes.
    pub bytes: &'a [u8],
}

impl<'a> Literal<'a> {
    /// Reads the next literal of a body, whose type byte has been read.
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        Ok(Self {
            position: LogPosition::read(reader)?,
            bytes: reader.read_block()?.read_remaining(),
        })
    }

    /// Appends the literal to `body`.
    pub fn write(&self, body: &mut Vec<u8>) {
        self.position.write(body);
        write_varint(body, self.bytes.len() as u64);
        body.put_slice(self.bytes);
    }
}

/// Returns a reader of the series of literals in the `body` of a release, which may be empty.
pub fn find_release_literals(body: &[u8]) -> Result<Reader<'_>, ParseError> {
    let mut reader = Reader::new(body.get(RELEASE_HEADER_BYTES..).unwrap_or_default());
    while let Some((field_type, value)) = reader.read_field()? {
        if field_type == RELEASE_LITERAL_FIELD {
            return Ok(value);
        }
    }
    Ok(reader)
}

/// Appends a series of `literals` to the `body` of a release, whose flags are final.
pub fn append_release_literals(body: &mut Vec<u8>, literals: &[u8]) {
    body.resize(body.len().max(RELEASE_HEADER_BYTES), 0);
    write_field(body, RELEASE_LITERAL_FIELD, |value| {
        value.put_slice(literals)
    });
}
