//! Type-length-value fields, which let a later release add to a body without a new format version.
//!
//! A field is a type byte, a variable-length integer and that many bytes. A reader skips the types
//! that it does not know, and the bytes at the end of a value that it does not need.

use bytes::BufMut;

use crate::{ParseError, Reader};

/// Appends `value` as a variable-length integer (RFC 9000, section 16) in its shortest form.
///
/// # Panics
///
/// Panics if `value` has more than 62 bits.
pub fn write_varint(body: &mut Vec<u8>, value: u64) {
    let length = get_varint_length(value);
    body.put_uint(
        u64::from(length.ilog2()) << (8 * length - 2) | value,
        length,
    );
}

/// Appends `value` in zigzag form: 0, -1, 1, -2 become the variable-length integers 0, 1, 2, 3.
pub fn write_signed_varint(body: &mut Vec<u8>, value: i64) {
    write_varint(body, (value << 1 ^ value >> 63) as u64);
}

/// Returns the number of bytes that [`write_varint`] appends for `value`.
///
/// # Panics
///
/// Panics if `value` has more than 62 bits.
pub fn get_varint_length(value: u64) -> usize {
    [1, 2, 4, 8]
        .into_iter()
        .find(|length| value >> (8 * length - 2) == 0)
        .expect("a variable-length integer has at most 62 bits")
}

/// Appends a field of `field_type` whose value is what `write_value` appends.
pub fn write_field(body: &mut Vec<u8>, field_type: u8, write_value: impl FnOnce(&mut Vec<u8>)) {
    body.put_u8(field_type);
    write_block(body, write_value);
}

/// Appends what `write_content` appends, behind its length as a variable-length integer.
pub fn write_block(body: &mut Vec<u8>, write_content: impl FnOnce(&mut Vec<u8>)) {
    let mut content = Vec::new();
    write_content(&mut content);
    write_varint(body, content.len() as u64);
    body.put_slice(&content);
}

impl<'a> Reader<'a> {
    /// Reads the output of [`write_varint`], or a longer form of it.
    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, ParseError> {
        let first_byte = self.read_u8()?;
        let low_bytes = self.read_bytes((1 << (first_byte >> 6)) - 1)?.iter();
        Ok(
            low_bytes.fold(u64::from(first_byte & 0x3f), |value, &byte| {
                value << 8 | u64::from(byte)
            }),
        )
    }

    /// Reads the output of [`write_signed_varint`].
    #[inline]
    pub fn read_signed_varint(&mut self) -> Result<i64, ParseError> {
        let value = self.read_varint()? as i64;
        Ok(value >> 1 ^ -(value & 1))
    }

    /// Reads the output of [`write_block`] and returns a reader of its content.
    #[inline]
    pub fn read_block(&mut self) -> Result<Reader<'a>, ParseError> {
        let length = usize::try_from(self.read_varint()?).map_err(|_| ParseError::Truncated)?;
        self.read_bytes(length).map(Reader::new)
    }

    /// Reads a field's type and value, or returns `None` at the end of the input.
    #[inline]
    pub fn read_field(&mut self) -> Result<Option<(u8, Reader<'a>)>, ParseError> {
        if self.is_empty() {
            return Ok(None);
        }
        Ok(Some((self.read_u8()?, self.read_block()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_match_the_examples_of_rfc_9000() {
        for (value, expected) in [
            (37, "25"),
            (15_293, "7bbd"),
            (494_878_333, "9d7f3e7d"),
            (151_288_809_941_952_652, "c2197c5eff14e88c"),
        ] {
            let mut bytes = Vec::new();
            write_varint(&mut bytes, value);
            assert_eq!(hex::encode(&bytes), expected);
            assert_eq!(Reader::new(&bytes).read_varint(), Ok(value));
        }
    }

    #[test]
    fn fields_round_trip_and_reject_truncation() {
        for length in [0, 63, 64, 16_383, 16_384] {
            let mut body = Vec::new();
            write_field(&mut body, 200, |value| value.put_bytes(7, length));
            let mut reader = Reader::new(&body);
            let (field_type, mut value) = reader.read_field().unwrap().unwrap();
            assert_eq!(field_type, 200);
            assert_eq!(value.read_remaining(), vec![7; length]);
            assert!(reader.read_field().unwrap().is_none());
            assert!(Reader::new(&body[..body.len() - 1]).read_field().is_err());
        }
    }
}
