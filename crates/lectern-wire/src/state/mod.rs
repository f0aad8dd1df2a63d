//! Bodies of state packets: a summary, or one symbol of an erasure-coded item.

mod item;

use bytes::BufMut;
use lectern_types::{MAX_COORDINATE, MediaSet, Point, Pointer, SceneId};

pub use item::{Item, ItemKind, MAX_DISMISSED_COUNT, MAX_ITEM_BYTES, QuestionList};

use crate::{ParseError, Reader};

/// Bytes of a symbol body that precede the symbol.
pub const SYMBOL_HEADER_BYTES: usize = 12;

const SUMMARY_FLAG: u8 = 0x80;
const PRESENTER_FLAG: u8 = 0x40;
const SCREEN_STALLED_FLAG: u8 = 0x20;

/// The small, frequently repeated part of a holder's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The source list.
    pub sources: MediaSet,
    /// Whether the holder announces the presenter's items.
    pub is_presenter: bool,
    /// Whether the holder's external screen encoder has stopped sending.
    pub is_screen_stalled: bool,
    /// Whether each [`ItemKind`] is announced. An item that is not announced is empty.
    pub has_item: [bool; ItemKind::ALL.len()],
    /// The pointer, unless it is hidden.
    pub pointer: Option<Pointer>,
}

/// One source or repair symbol of one version of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemSymbol<'a> {
    /// The item.
    pub kind: ItemKind,
    /// A wrapping count of the item's encodings. Labels belong to the rectangles of equal version.
    pub version: u32,
    /// Length of the encoded item. It grows within a version when an update is appended.
    pub item_bytes: usize,
    /// The symbol's number in the block code.
    pub number: u32,
    /// The symbol.
    pub data: &'a [u8],
}

/// The body of a state packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateBody<'a> {
    /// See [`Summary`].
    Summary(Summary),
    /// See [`ItemSymbol`].
    Symbol(ItemSymbol<'a>),
}

impl<'a> StateBody<'a> {
    /// Parses a decrypted body.
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        let first_byte = reader.read_u8()?;
        if first_byte & SUMMARY_FLAG == 0 {
            parse_symbol(first_byte, reader).map(Self::Symbol)
        } else {
            parse_summary(first_byte, reader).map(Self::Summary)
        }
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = Vec::new();
        match self {
            Self::Summary(summary) => {
                let flags = (u8::from(summary.is_presenter) * PRESENTER_FLAG)
                    | (u8::from(summary.is_screen_stalled) * SCREEN_STALLED_FLAG);
                body.put_u8(SUMMARY_FLAG | flags | summary.sources.to_bits());
                body.put_u8(
                    summary
                        .has_item
                        .iter()
                        .rfold(0, |bits, &bit| bits << 1 | u8::from(bit)),
                );
                if let Some(pointer) = summary.pointer {
                    write_point(&mut body, pointer.position);
                    body.put_u16(pointer.scene.0);
                }
            }
            Self::Symbol(symbol) => {
                body.put_u8(symbol.kind as u8);
                body.put_u32(symbol.version);
                body.put_uint(symbol.item_bytes as u64, 3);
                body.put_u32(symbol.number);
                body.put_slice(symbol.data);
            }
        }
        body
    }
}

fn parse_summary(flags: u8, mut reader: Reader<'_>) -> Result<Summary, ParseError> {
    let item_bits = reader.read_u8()?;
    let pointer = if reader.is_empty() {
        None
    } else {
        Some(Pointer {
            position: read_point(&mut reader)?,
            scene: SceneId(reader.read_u16()?),
        })
    };
    reader.finish()?;
    Ok(Summary {
        sources: MediaSet::from_bits(flags),
        is_presenter: flags & PRESENTER_FLAG != 0,
        is_screen_stalled: flags & SCREEN_STALLED_FLAG != 0,
        has_item: std::array::from_fn(|index| item_bits >> index & 1 != 0),
        pointer,
    })
}

fn parse_symbol(kind_index: u8, mut reader: Reader<'_>) -> Result<ItemSymbol<'_>, ParseError> {
    let symbol = ItemSymbol {
        kind: *ItemKind::ALL
            .get(usize::from(kind_index))
            .ok_or(ParseError::Invalid("item kind"))?,
        version: reader.read_u32()?,
        item_bytes: reader.read_u24()? as usize,
        number: reader.read_u32()?,
        data: reader.read_remaining(),
    };
    if symbol.data.is_empty() || !(symbol.data.len()..=MAX_ITEM_BYTES).contains(&symbol.item_bytes)
    {
        return Err(ParseError::Invalid("item length"));
    }
    Ok(symbol)
}

fn write_point(body: &mut Vec<u8>, point: Point) {
    body.put_uint(u64::from(point.x) << 12 | u64::from(point.y), 3);
}

fn read_point(reader: &mut Reader<'_>) -> Result<Point, ParseError> {
    let bits = reader.read_u24()?;
    Ok(Point {
        x: (bits >> 12) as u16,
        y: bits as u16 & MAX_COORDINATE,
    })
}
