//! The body of a video or screen packet: one source or repair symbol of the erasure code.

use arrayvec::ArrayVec;
use bytes::BufMut;
use lectern_types::MediaKind;

use super::object::{OBJECT_HEADER_BYTES, ObjectHeader};
use crate::{HEADER_BYTES, MAX_BODY_BYTES, ParseError, Reader, SMALL_BODY_BYTES, TAG_BYTES};

/// The largest length of a symbol.
pub const SYMBOL_BYTES: usize = 1344;
/// The symbol length with which every body fits [`SMALL_BODY_BYTES`].
pub const SMALL_SYMBOL_BYTES: usize = 1120;
/// The largest packet with a source symbol. Every repair packet of [`SYMBOL_BYTES`] is longer.
pub const MAX_SOURCE_PACKET_BYTES: usize = HEADER_BYTES + 5 + SYMBOL_BYTES + TAG_BYTES;
/// Largest number of ranges in a window.
pub const MAX_RANGE_COUNT: usize = 18;
/// The same in a [`SymbolBody::Object`].
pub const MAX_OBJECT_RANGE_COUNT: usize = MAX_RANGE_COUNT - OBJECT_HEADER_BYTES.div_ceil(3);
/// The erasure-coded streams, by stream index.
pub const SYMBOL_STREAMS: [MediaKind; 2] = [MediaKind::Video, MediaKind::Screen];

const SOURCE_TYPE: u8 = 0;
const REPAIR_TYPE: u8 = 1;
const OBJECT_TYPE: u8 = 2;
const RANGE_FIELD_BITS: u32 = 12;
const MAX_REPAIR_HEADER_BYTES: usize = 3 + 5 * SYMBOL_STREAMS.len() + 3 * MAX_RANGE_COUNT;
const _: () = assert!(MAX_REPAIR_HEADER_BYTES + SYMBOL_BYTES <= MAX_BODY_BYTES);
const _: () = assert!(MAX_REPAIR_HEADER_BYTES + SMALL_SYMBOL_BYTES <= SMALL_BODY_BYTES);

/// Consecutive source symbols of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowRange {
    /// Index into [`SYMBOL_STREAMS`].
    pub stream: u8,
    /// Wrapping sequence number of the first symbol.
    pub start: u32,
    /// Number of symbols, from 1 to 4,095.
    pub length: u16,
}

/// The source symbols that a repair symbol combines. The ranges of one stream are in ascending
/// order, at most 4,095 symbols apart.
pub type Window = ArrayVec<WindowRange, MAX_RANGE_COUNT>;

/// The body of a video or screen packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SymbolBody<'a> {
    /// A [`super::Fragment`] of the stream that the packet header names.
    Source {
        /// Wrapping position in the stream.
        sequence: u32,
        /// At most [`SYMBOL_BYTES`].
        symbol: &'a [u8],
    },
    /// A linear combination of source symbols of either or both streams.
    Repair {
        /// Selects the coefficients.
        seed: u16,
        /// The combined source symbols.
        window: Window,
        /// At most [`SYMBOL_BYTES`], and at least as long as every source symbol of the window.
        symbol: &'a [u8],
    },
    /// The sum of an object's symbol and a repair symbol. Whoever knows one of them gets the other.
    Object {
        /// Selects the coefficients of `window`.
        seed: u16,
        /// The source symbols of the repair symbol. It may be empty.
        window: Window,
        /// Names the object's symbol.
        object: ObjectHeader,
        /// The sum. Its length is the object's symbol length.
        symbol: &'a [u8],
    },
}

impl<'a> SymbolBody<'a> {
    /// Parses a whole body.
    #[inline]
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        match reader.read_u8()? {
            SOURCE_TYPE => Ok(Self::Source {
                sequence: reader.read_u32()?,
                symbol: read_symbol(&mut reader)?,
            }),
            REPAIR_TYPE => Ok(Self::Repair {
                seed: reader.read_u16()?,
                window: read_window(&mut reader)?,
                symbol: read_symbol(&mut reader)?,
            }),
            OBJECT_TYPE => Ok(Self::Object {
                seed: reader.read_u16()?,
                window: read_window(&mut reader)?,
                object: ObjectHeader::read(&mut reader)?,
                symbol: read_symbol(&mut reader)?,
            }),
            _ => Err(ParseError::Unsupported("symbol type")),
        }
    }

    /// Appends the body to `body`.
    pub fn write(&self, body: &mut Vec<u8>) {
        match self {
            Self::Source { sequence, symbol } => {
                body.put_u8(SOURCE_TYPE);
                body.put_u32(*sequence);
                body.put_slice(symbol);
            }
            Self::Repair {
                seed,
                window,
                symbol,
            } => {
                body.put_u8(REPAIR_TYPE);
                body.put_u16(*seed);
                write_window(window, body);
                body.put_slice(symbol);
            }
            Self::Object {
                seed,
                window,
                object,
                symbol,
            } => {
                body.put_u8(OBJECT_TYPE);
                body.put_u16(*seed);
                write_window(window, body);
                object.write(body);
                body.put_slice(symbol);
            }
        }
    }
}

#[inline]
fn read_symbol<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], ParseError> {
    Some(reader.read_remaining())
        .filter(|symbol| (1..=SYMBOL_BYTES).contains(&symbol.len()))
        .ok_or(ParseError::Invalid("symbol length"))
}

#[inline]
fn read_window(reader: &mut Reader<'_>) -> Result<Window, ParseError> {
    let mut window = Window::new();
    for stream in 0..SYMBOL_STREAMS.len() as u8 {
        let range_count = reader.read_u8()?;
        if range_count == 0 {
            continue;
        }
        let mut position = reader.read_u32()?;
        for _ in 0..range_count {
            let fields = reader.read_u24()?;
            let start = position.wrapping_add(fields >> RANGE_FIELD_BITS);
            let length = (fields % (1 << RANGE_FIELD_BITS)) as u16;
            let range = WindowRange {
                stream,
                start,
                length,
            };
            if length == 0 || window.try_push(range).is_err() {
                return Err(ParseError::Invalid("repair window"));
            }
            position = start.wrapping_add(length.into());
        }
    }
    Ok(window)
}

fn write_window(window: &Window, body: &mut Vec<u8>) {
    for stream in 0..SYMBOL_STREAMS.len() as u8 {
        let ranges = window.iter().filter(|range| range.stream == stream);
        body.put_u8(ranges.clone().count() as u8);
        let Some(mut position) = ranges.clone().next().map(|range| range.start) else {
            continue;
        };
        body.put_u32(position);
        for range in ranges {
            let gap = range.start.wrapping_sub(position);
            body.put_uint(
                u64::from(gap) << RANGE_FIELD_BITS | u64::from(range.length),
                3,
            );
            position = range.start.wrapping_add(range.length.into());
        }
    }
}
