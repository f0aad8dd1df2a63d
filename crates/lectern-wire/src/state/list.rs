//! The lists, strings, options, enumerations and points of which items consist.

use bytes::BufMut;
use lectern_types::{MAX_COORDINATE, Point};

use crate::field::write_varint;
use crate::{ParseError, Reader};

/// The limit of a list whose length only its input bounds.
pub const ANY_COUNT: usize = usize::MAX;

fn read_length(reader: &mut Reader<'_>, limit: usize) -> Result<usize, ParseError> {
    let length = usize::try_from(reader.read_varint()?).ok();
    (length.filter(|&length| length <= limit)).ok_or(ParseError::Invalid("list or text length"))
}

/// Reads the output of [`write_list`]. Each element must take at least one byte.
pub fn read_list<T, List: FromIterator<T>>(
    reader: &mut Reader<'_>,
    max_count: usize,
    mut read_element: impl FnMut(&mut Reader<'_>) -> Result<T, ParseError>,
) -> Result<List, ParseError> {
    (0..read_length(reader, max_count)?)
        .map(|_| read_element(reader))
        .collect()
}

/// Reads the output of [`write_string`].
pub fn read_string(reader: &mut Reader<'_>, max_bytes: usize) -> Result<String, ParseError> {
    let length = read_length(reader, max_bytes)?;
    reader.read_text(length).map(String::from)
}

/// Reads one byte as an index into `variants`. `field_name` names it in the error.
pub fn read_variant<T: Copy, const N: usize>(
    reader: &mut Reader<'_>,
    variants: [T; N],
    field_name: &'static str,
) -> Result<T, ParseError> {
    let variant = variants.get(usize::from(reader.read_u8()?));
    variant.copied().ok_or(ParseError::Invalid(field_name))
}

/// Reads the byte 0 or 1.
pub fn read_flag(reader: &mut Reader<'_>) -> Result<bool, ParseError> {
    read_variant(reader, [false, true], "flag")
}

/// Reads the output of [`write_option`].
pub fn read_option<T>(
    reader: &mut Reader<'_>,
    read_value: impl FnOnce(&mut Reader<'_>) -> Result<T, ParseError>,
) -> Result<Option<T>, ParseError> {
    let is_present = read_flag(reader)?;
    is_present.then(|| read_value(reader)).transpose()
}

/// Appends the number of `elements`, and then each of them.
pub fn write_list<List: IntoIterator<IntoIter: ExactSizeIterator>>(
    bytes: &mut Vec<u8>,
    elements: List,
    write_element: impl Fn(&mut Vec<u8>, List::Item),
) {
    let elements = elements.into_iter();
    write_varint(bytes, elements.len() as u64);
    elements.for_each(|element| write_element(bytes, element));
}

/// Appends the length of `text`, and then its bytes.
pub fn write_string(bytes: &mut Vec<u8>, text: &str) {
    write_varint(bytes, text.len() as u64);
    bytes.put_slice(text.as_bytes());
}

/// Appends the byte 0, or the byte 1 and `value`.
pub fn write_option<T>(
    bytes: &mut Vec<u8>,
    value: Option<T>,
    write_value: impl FnOnce(&mut Vec<u8>, T),
) {
    bytes.put_u8(value.is_some().into());
    if let Some(value) = value {
        write_value(bytes, value);
    }
}

pub fn write_point(bytes: &mut Vec<u8>, point: Point) {
    bytes.put_uint(u64::from(point.x) << 12 | u64::from(point.y), 3);
}

/// Reads a point of three bytes.
pub fn read_point(reader: &mut Reader<'_>) -> Result<Point, ParseError> {
    let bits = reader.read_u24()?;
    Ok(Point {
        x: (bits >> 12) as u16,
        y: bits as u16 & MAX_COORDINATE,
    })
}
