//! The lists, strings, options and enumerations of which items consist.

use bytes::BufMut;

use crate::{ParseError, Reader};

fn read_length(reader: &mut Reader<'_>, limit: usize) -> Result<usize, ParseError> {
    let length = usize::from(reader.read_u16()?);
    if length <= limit {
        Ok(length)
    } else {
        Err(ParseError::Invalid("list or text length"))
    }
}

pub(super) fn read_list<T, List: FromIterator<T>>(
    reader: &mut Reader<'_>,
    max_count: usize,
    read_element: impl Fn(&mut Reader<'_>) -> Result<T, ParseError>,
) -> Result<List, ParseError> {
    (0..read_length(reader, max_count)?)
        .map(|_| read_element(reader))
        .collect()
}

pub(super) fn read_string(reader: &mut Reader<'_>, max_bytes: usize) -> Result<String, ParseError> {
    let length = read_length(reader, max_bytes)?;
    reader.read_text(length).map(String::from)
}

/// Reads one byte as an index into `variants`. `field_name` names it in the error.
pub(super) fn read_variant<T: Copy, const N: usize>(
    reader: &mut Reader<'_>,
    variants: [T; N],
    field_name: &'static str,
) -> Result<T, ParseError> {
    let variant = variants.get(usize::from(reader.read_u8()?));
    variant.copied().ok_or(ParseError::Invalid(field_name))
}

pub(super) fn read_flag(reader: &mut Reader<'_>) -> Result<bool, ParseError> {
    read_variant(reader, [false, true], "flag")
}

pub(super) fn read_option<T>(
    reader: &mut Reader<'_>,
    read_value: impl FnOnce(&mut Reader<'_>) -> Result<T, ParseError>,
) -> Result<Option<T>, ParseError> {
    let is_present = read_flag(reader)?;
    is_present.then(|| read_value(reader)).transpose()
}

pub(super) fn write_list<T>(
    bytes: &mut Vec<u8>,
    elements: &[T],
    write_element: impl Fn(&mut Vec<u8>, &T),
) {
    bytes.put_u16(elements.len() as u16);
    for element in elements {
        write_element(bytes, element);
    }
}

pub(super) fn write_string(bytes: &mut Vec<u8>, text: &str) {
    bytes.put_u16(text.len() as u16);
    bytes.put_slice(text.as_bytes());
}

pub(super) fn write_option<T>(
    bytes: &mut Vec<u8>,
    value: Option<T>,
    write_value: impl FnOnce(&mut Vec<u8>, T),
) {
    bytes.put_u8(value.is_some().into());
    if let Some(value) = value {
        write_value(bytes, value);
    }
}
