//! The bodies that repair gaps in the logs: windows, equations and catalogs.

use std::ops::Range;

use bytes::BufMut;
use lectern_types::{GrantId, Layer, Slot, TurnId};

use super::{LogPosition, MAX_LOG_BYTES};
use crate::field::{write_block, write_varint};
use crate::{ParseError, Reader, SMALL_BODY_BYTES};

/// Symbol `i` of a log is this many bytes from offset `i * SYMBOL_BYTES`.
pub const SYMBOL_BYTES: usize = 1152;
/// The number of a window's first logs that an equation can extend.
pub const GROWING_LOG_COUNT: usize = 4;
/// An equation extends a log by at most this many bytes.
pub const MAX_GROWTH_BYTES: u32 = 1 << 24;
/// The most rows between the first and the last bytes of a window's logs, summed over them.
pub const MAX_WINDOW_ROW_COUNT: u64 = 4096;

const WINDOW_TYPE: u8 = 1;
const EQUATION_TYPE: u8 = 2;
const CATALOG_TYPE: u8 = 3;

const REPAIRER_FLAG: u8 = 0x01;
const SEMINAR_FLAG: u8 = 0x01;
const FINAL_FLAG: u8 = 0x02;
const COMPLETE_FLAG: u8 = 0x04;

const MAX_EQUATION_BYTES: usize = 10 + 4 * GROWING_LOG_COUNT + SYMBOL_BYTES;
const _: () = assert!(MAX_EQUATION_BYTES <= SMALL_BODY_BYTES);

/// The unit of the erasure code.
pub type Symbol = [u8; SYMBOL_BYTES];

/// Returns the number of symbols in a row of a log of `layer`.
#[inline]
pub const fn get_column_count(layer: Layer) -> u8 {
    match layer {
        Layer::Base => 32,
        Layer::Screen | Layer::Camera => 128,
    }
}

/// Returns the number of bytes in a row of a log of `layer`.
#[inline]
pub const fn get_row_bytes(layer: Layer) -> u64 {
    get_column_count(layer) as u64 * SYMBOL_BYTES as u64
}

/// The bytes of one layer that a series of equations combines.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// The layer of every log.
    pub layer: Layer,
    /// An equation has about this many rows for each doubling of their age. It is not 0.
    pub density: u16,
    /// The logs, each at most once.
    pub logs: Vec<WindowLog>,
}

/// The part of one log that is in a [`Window`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WindowLog {
    /// The log's turn.
    pub turn: TurnId,
    /// The age of the last row, in rows.
    pub age_row_count: u16,
    /// At least one range of offsets. They ascend, and are neither empty nor adjacent.
    pub spans: Vec<Range<u64>>,
}

/// A linear combination of symbols from one column of a [`Window`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Equation<'a> {
    /// The result of [`get_window_id`] for the window's body.
    pub window_id: u32,
    /// Selects the rows and the coefficients.
    pub round: u32,
    /// The column. A receiver compares it with the column count of the window's layer.
    pub column: u8,
    /// The bytes by which the last span of each of the window's first logs is extended.
    pub growth_bytes: [u32; GROWING_LOG_COUNT],
    /// The value.
    pub symbol: &'a Symbol,
}

/// Some of the turns that a sender repairs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    /// Whether the sender goes on repairing them after their seminar.
    pub is_repairer: bool,
    /// The turns.
    pub turns: Vec<TurnSummary>,
}

/// What a sender knows of one turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TurnSummary {
    /// The turn.
    pub id: TurnId,
    /// The turn's seminar.
    pub seminar_id: Option<u64>,
    /// Seconds since the turn's first record.
    pub start_age_s: u32,
    /// Seconds since its last record.
    pub end_age_s: u32,
    /// The length of each layer's log, as far as the sender knows.
    pub log_bytes: [u64; 3],
    /// Whether the turn has ended with these lengths.
    pub is_final: bool,
    /// Whether the sender can repair every byte within these lengths.
    pub is_complete: bool,
}

/// The body of a lesson packet that has no literals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepairBody<'a> {
    /// See [`Window`].
    Window(Window),
    /// See [`Equation`].
    Equation(Equation<'a>),
    /// See [`Catalog`].
    Catalog(Catalog),
}

/// Returns the ID by which equations name the window whose on-air form is `body`.
pub fn get_window_id(body: &[u8]) -> u32 {
    crc32fast::hash(body)
}

impl<'a> RepairBody<'a> {
    /// Parses a decrypted body.
    pub fn parse(body: &'a [u8]) -> Result<Self, ParseError> {
        let mut reader = Reader::new(body);
        match reader.read_u8()? {
            WINDOW_TYPE => Window::read(reader).map(Self::Window),
            EQUATION_TYPE => Equation::read(reader).map(Self::Equation),
            CATALOG_TYPE => Catalog::read(reader).map(Self::Catalog),
            _ => Err(ParseError::Unsupported("lesson body type")),
        }
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Window(window) => window.to_bytes(),
            Self::Equation(equation) => equation.to_bytes(),
            Self::Catalog(catalog) => catalog.to_bytes(),
        }
    }
}

impl WindowLog {
    /// Returns the offsets from the start of the first span to the end of the last.
    pub fn get_extent(&self) -> Range<u64> {
        let start = self.spans.first().map_or(0, |span| span.start);
        start..self.spans.last().map_or(0, |span| span.end)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let turn = read_turn(reader)?;
        let age_row_count = read_bounded(reader, "row age")?;
        let mut spans: Vec<Range<u64>> = Vec::new();
        let mut span_reader = reader.read_block()?;
        while !span_reader.is_empty() || spans.is_empty() {
            let previous_end = spans.last().map(|span| span.end);
            let start = previous_end.unwrap_or(0) + LogPosition::read_offset(&mut span_reader)?;
            let end = start + LogPosition::read_offset(&mut span_reader)?;
            if start == end || previous_end == Some(start) || end >= MAX_LOG_BYTES {
                return Err(ParseError::Invalid("window span"));
            }
            spans.push(start..end);
        }
        Ok(Self {
            turn,
            age_row_count,
            spans,
        })
    }

    fn write(&self, body: &mut Vec<u8>) {
        write_turn(body, self.turn);
        write_varint(body, self.age_row_count.into());
        write_block(body, |block| {
            let mut previous_end = 0;
            for span in &self.spans {
                write_varint(block, span.start - previous_end);
                write_varint(block, span.end - span.start);
                previous_end = span.end;
            }
        });
    }
}

impl Window {
    /// Returns the sum of the logs' extents in rows, each rounded up.
    pub fn get_row_count(&self) -> u64 {
        let extents = self.logs.iter().map(WindowLog::get_extent);
        let row_bytes = get_row_bytes(self.layer);
        (extents.map(|extent| (extent.end - extent.start).div_ceil(row_bytes))).sum()
    }

    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = vec![WINDOW_TYPE, self.layer as u8];
        write_varint(&mut body, self.density.into());
        self.logs.iter().for_each(|log| log.write(&mut body));
        body
    }

    fn read(mut reader: Reader<'_>) -> Result<Self, ParseError> {
        let layer = Layer::ALL.get(usize::from(reader.read_u8()?));
        let mut window = Self {
            layer: *layer.ok_or(ParseError::Unsupported("log layer"))?,
            density: read_bounded(&mut reader, "window density")?,
            logs: Vec::new(),
        };
        while !reader.is_empty() {
            let log = WindowLog::read(&mut reader)?;
            if window.logs.iter().any(|other| other.turn == log.turn) {
                return Err(ParseError::Invalid("repeated window log"));
            }
            window.logs.push(log);
        }
        if window.density == 0 {
            Err(ParseError::Invalid("window density"))
        } else if window.get_row_count() > MAX_WINDOW_ROW_COUNT {
            Err(ParseError::Invalid("window size"))
        } else {
            Ok(window)
        }
    }
}

impl<'a> Equation<'a> {
    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = Vec::with_capacity(MAX_EQUATION_BYTES);
        body.put_u8(EQUATION_TYPE);
        body.put_u32(self.window_id);
        body.put_u32(self.round);
        body.put_u8(self.column);
        body.put_slice(self.symbol);
        let last_index = self.growth_bytes.iter().rposition(|&bytes| bytes != 0);
        for &bytes in &self.growth_bytes[..last_index.map_or(0, |index| index + 1)] {
            write_varint(&mut body, bytes.into());
        }
        body
    }

    fn read(mut reader: Reader<'a>) -> Result<Self, ParseError> {
        let mut equation = Self {
            window_id: reader.read_u32()?,
            round: reader.read_u32()?,
            column: reader.read_u8()?,
            symbol: (reader.read_bytes(SYMBOL_BYTES)?.first_chunk())
                .ok_or(ParseError::Truncated)?,
            growth_bytes: [0; GROWING_LOG_COUNT],
        };
        for bytes in &mut equation.growth_bytes {
            if !reader.is_empty() {
                *bytes = read_bounded(&mut reader, "window growth")?;
            }
            if *bytes > MAX_GROWTH_BYTES {
                return Err(ParseError::Invalid("window growth"));
            }
        }
        reader.finish().map(|()| equation)
    }
}

impl Catalog {
    /// Returns the on-air form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut body = vec![CATALOG_TYPE, u8::from(self.is_repairer) * REPAIRER_FLAG];
        for turn in &self.turns {
            write_block(&mut body, |block| turn.write(block));
        }
        body
    }

    fn read(mut reader: Reader<'_>) -> Result<Self, ParseError> {
        let is_repairer = reader.read_u8()? & REPAIRER_FLAG != 0;
        let mut turns = Vec::new();
        while !reader.is_empty() {
            turns.push(TurnSummary::read(&mut reader.read_block()?)?);
        }
        Ok(Self { is_repairer, turns })
    }
}

impl TurnSummary {
    fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let id = read_turn(reader)?;
        let flags = reader.read_u8()?;
        let summary = Self {
            id,
            is_final: flags & FINAL_FLAG != 0,
            is_complete: flags & COMPLETE_FLAG != 0,
            seminar_id: ((flags & SEMINAR_FLAG != 0).then(|| reader.read_u64())).transpose()?,
            start_age_s: read_bounded(reader, "turn age")?,
            end_age_s: read_bounded(reader, "turn age")?,
            log_bytes: [
                LogPosition::read_offset(reader)?,
                LogPosition::read_offset(reader)?,
                LogPosition::read_offset(reader)?,
            ],
        };
        (summary.end_age_s <= summary.start_age_s)
            .then_some(summary)
            .ok_or(ParseError::Invalid("turn age"))
    }

    fn write(&self, body: &mut Vec<u8>) {
        write_turn(body, self.id);
        body.put_u8(
            (u8::from(self.seminar_id.is_some()) * SEMINAR_FLAG)
                | (u8::from(self.is_final) * FINAL_FLAG)
                | (u8::from(self.is_complete) * COMPLETE_FLAG),
        );
        if let Some(seminar_id) = self.seminar_id {
            body.put_u64(seminar_id);
        }
        write_varint(body, self.start_age_s.into());
        write_varint(body, self.end_age_s.into());
        for bytes in self.log_bytes {
            write_varint(body, bytes);
        }
    }
}

/// Reads a variable-length integer that must fit `T`.
fn read_bounded<T: TryFrom<u64>>(
    reader: &mut Reader<'_>,
    field_name: &'static str,
) -> Result<T, ParseError> {
    T::try_from(reader.read_varint()?).or(Err(ParseError::Invalid(field_name)))
}

fn read_turn(reader: &mut Reader<'_>) -> Result<TurnId, ParseError> {
    let slot = Slot::try_from(reader.read_u8()?).or(Err(ParseError::Unsupported("slot")))?;
    let nonce = reader.read_u64()?;
    Ok(TurnId {
        grant: GrantId { slot, nonce },
        epoch: LogPosition::read_epoch(reader)?,
    })
}

fn write_turn(body: &mut Vec<u8>, turn: TurnId) {
    body.put_u8(turn.grant.slot.into());
    body.put_u64(turn.grant.nonce);
    write_varint(body, turn.epoch.into());
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: &str = "020123456789abcdef01";

    #[test]
    fn bodies_past_a_limit_are_refused() {
        let symbol = "00".repeat(SYMBOL_BYTES);
        for (body, field_name) in [
            (format!("010000 {TURN} 00 02 0001"), "window density"),
            (format!("010008 {TURN} 00 02 0000"), "window span"),
            (format!("010008 {TURN} 00 04 0001 0001"), "window span"),
            (
                format!("010008 {TURN} 00 09 c00000ffffffffff 01"),
                "window span",
            ),
            (format!("010008 {TURN} 80010000 02 0001"), "row age"),
            (format!("010008 {TURN} 00 05 00 89000001"), "window size"),
            (
                format!("010008 {TURN} 00 02 0001 {TURN} 00 02 0201"),
                "repeated window log",
            ),
            (
                format!("02 00000000 00000000 00 {symbol} 81000001"),
                "window growth",
            ),
            (
                format!("02 00000000 00000000 00 {symbol} 01 01 01 01 01"),
                "length",
            ),
            (format!("0300 10 {TURN} 00 01 02 000000"), "turn age"),
        ] {
            let bytes = hex::decode(body.replace(' ', "")).unwrap();
            assert_eq!(
                RepairBody::parse(&bytes),
                Err(ParseError::Invalid(field_name))
            );
        }
        let largest_window = hex::decode(format!("010008{TURN}00050089000000")).unwrap();
        assert!(RepairBody::parse(&largest_window).is_ok());
    }
}
