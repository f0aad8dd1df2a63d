//! Bodies of state packets: a summary, one symbol of an erasure-coded item, or a hint for decoding one.

mod chair;
mod compaction;
mod item;
mod list;
mod poll;
mod question;
mod seminar;
mod submission;

/// The encodings of single values, from which a station also builds its state file.
pub mod encoding {
    pub use super::list::{read_flag, read_option, read_point, read_variant, write_option};
    pub use super::poll::{read_counts, read_poll, write_poll};
    pub use super::question::{read_ids, read_question, write_ids, write_question};
}

use bytes::BufMut;
use lectern_types::{MediaSet, Pointer, SceneId, SeminarId};

pub use chair::{Directives, SpeakerReport, SpeakerRequest};
pub use compaction::CompactionHint;
pub use item::{Item, ItemKind, MAX_ITEM_BYTES, MAX_REPLY_COUNT};
pub use poll::{
    Acknowledgements, Answer, AnswerVersion, Ballot, PollContent, PollResult, PollState,
};
pub use question::{AdmittedQuestion, MAX_REMOVAL_COUNT, Queue, QueueEntry};
pub use seminar::{Lifecycle, Register, SeminarPoint, SeminarState, Version};
pub use submission::{Offer, Submission};

use self::list::{read_point, write_point};
use crate::field::{write_field, write_varint};
use crate::{ParseError, Reader};

/// Bytes of a symbol body that precede the symbol, with a version and a number of two bytes each.
pub const SYMBOL_HEADER_BYTES: usize = 16;

const SUMMARY_TYPE: u8 = 0;
const COMPACTION_HINT_TYPE: u8 = 1;
/// The type of a symbol body is this plus its item kind.
const FIRST_SYMBOL_TYPE: u8 = 0x80;
const PRESENTER_FLAG: u8 = 0x40;
const PRESENTER_REQUEST_FLAG: u8 = 0x80;
/// The stalled sources follow the source list in the flags.
const STALLED_SHIFT: u8 = 3;
const POINTER_FIELD: u8 = 0;
const SEMINAR_FIELD: u8 = 1;

/// The small, frequently repeated part of a holder's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The seminar in which the holder speaks.
    pub seminar_id: Option<SeminarId>,
    /// The reading of that seminar's clock when the summary is sent.
    pub clock: Version,
    /// The start and the end of that seminar.
    pub lifecycle: Lifecycle,
    /// The source list.
    pub sources: MediaSet,
    /// Whether the holder announces the presenter's items.
    pub is_presenter: bool,
    /// Whether the holder is waiting for the presenter role.
    pub is_presenter_requested: bool,
    /// The sources whose input has stopped delivering frames.
    pub stalled_sources: MediaSet,
    /// Whether each [`ItemKind`] is announced. An item that is not announced is empty.
    pub has_item: [bool; ItemKind::ALL.len()],
    /// The pointer, unless it is hidden.
    pub pointer: Option<Pointer>,
    /// The holder's decisions as the presenter.
    pub directives: Directives,
    /// The holder's response to the presenter.
    pub report: SpeakerReport,
}

/// One source or repair symbol of one version of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemSymbol<'a> {
    /// The seminar in which the holder speaks.
    pub seminar_id: Option<SeminarId>,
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
#[allow(
    clippy::large_enum_variant,
    reason = "a body is parsed on the stack and never stored"
)]
pub enum StateBody<'a> {
    /// See [`Summary`].
    Summary(Summary),
    /// See [`ItemSymbol`].
    Symbol(ItemSymbol<'a>),
    /// See [`CompactionHint`].
    CompactionHint(CompactionHint),
}

impl<'a> StateBody<'a> {
    /// Parses a decrypted body.
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        match reader.read_u8()? {
            SUMMARY_TYPE => parse_summary(reader).map(Self::Summary),
            COMPACTION_HINT_TYPE => CompactionHint::read(&mut reader).map(Self::CompactionHint),
            body_type @ FIRST_SYMBOL_TYPE.. => {
                parse_symbol(body_type - FIRST_SYMBOL_TYPE, reader).map(Self::Symbol)
            }
            _ => Err(ParseError::Unsupported("state type")),
        }
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = Vec::new();
        match self {
            Self::Summary(summary) => write_summary(&mut body, summary),
            Self::CompactionHint(hint) => {
                body.put_u8(COMPACTION_HINT_TYPE);
                hint.write(&mut body);
            }
            Self::Symbol(symbol) => {
                body.put_u8(FIRST_SYMBOL_TYPE + symbol.kind as u8);
                write_optional_seminar_id(&mut body, symbol.seminar_id);
                write_varint(&mut body, symbol.version.into());
                body.put_uint(symbol.item_bytes as u64, 3);
                write_varint(&mut body, symbol.number.into());
                body.put_slice(symbol.data);
            }
        }
        body
    }
}

fn write_summary(body: &mut Vec<u8>, summary: &Summary) {
    body.put_u8(SUMMARY_TYPE);
    write_optional_seminar_id(body, summary.seminar_id);
    body.put_u8(
        (u8::from(summary.is_presenter) * PRESENTER_FLAG)
            | (u8::from(summary.is_presenter_requested) * PRESENTER_REQUEST_FLAG)
            | summary.stalled_sources.to_bits() << STALLED_SHIFT
            | summary.sources.to_bits(),
    );
    let has_item = summary.has_item.iter();
    write_varint(
        body,
        has_item.rfold(0, |bits, &bit| bits << 1 | u64::from(bit)),
    );
    if let Some(pointer) = summary.pointer {
        write_field(body, POINTER_FIELD, |value| {
            write_point(value, pointer.position);
            value.put_u16(pointer.scene.0);
        });
    }
    if (summary.clock, summary.lifecycle) != Default::default() {
        write_field(body, SEMINAR_FIELD, |value| {
            summary.clock.write(value);
            summary.lifecycle.write(value);
        });
    }
    chair::write_chair_fields(body, &summary.directives, &summary.report);
}

fn parse_summary(mut reader: Reader<'_>) -> Result<Summary, ParseError> {
    let seminar_id = read_optional_seminar_id(&mut reader)?;
    let flags = reader.read_u8()?;
    let item_bits = reader.read_varint()?;
    let mut summary = Summary {
        seminar_id,
        sources: MediaSet::from_bits(flags),
        is_presenter: flags & PRESENTER_FLAG != 0,
        is_presenter_requested: flags & PRESENTER_REQUEST_FLAG != 0,
        stalled_sources: MediaSet::from_bits(flags >> STALLED_SHIFT),
        has_item: std::array::from_fn(|index| item_bits >> index & 1 != 0),
        ..Default::default()
    };
    while let Some((field_type, mut value)) = reader.read_field()? {
        if field_type == POINTER_FIELD {
            summary.pointer = Some(Pointer {
                position: read_point(&mut value)?,
                scene: SceneId(value.read_u16()?),
            });
        } else if field_type == SEMINAR_FIELD {
            (summary.clock, summary.lifecycle) =
                (Version::read(&mut value)?, Lifecycle::read(&mut value)?);
        }
        chair::read_chair_field(
            field_type,
            &mut value,
            &mut summary.directives,
            &mut summary.report,
        )?;
    }
    Ok(summary)
}

fn parse_symbol(kind_index: u8, mut reader: Reader<'_>) -> Result<ItemSymbol<'_>, ParseError> {
    let symbol = ItemSymbol {
        kind: *ItemKind::ALL
            .get(usize::from(kind_index))
            .ok_or(ParseError::Unsupported("item kind"))?,
        seminar_id: read_optional_seminar_id(&mut reader)?,
        version: reader.read_varint()? as u32,
        item_bytes: reader.read_u24()? as usize,
        number: reader.read_varint()? as u32,
        data: reader.read_remaining(),
    };
    if symbol.data.is_empty() || !(symbol.data.len()..=MAX_ITEM_BYTES).contains(&symbol.item_bytes)
    {
        return Err(ParseError::Invalid("item length"));
    }
    Ok(symbol)
}

fn write_optional_seminar_id(body: &mut Vec<u8>, id: Option<SeminarId>) {
    body.put_u64(id.map_or(0, |id| id.0));
}

fn read_optional_seminar_id(reader: &mut Reader<'_>) -> Result<Option<SeminarId>, ParseError> {
    Ok(Some(SeminarId(reader.read_u64()?)).filter(|id| id.0 != 0))
}
