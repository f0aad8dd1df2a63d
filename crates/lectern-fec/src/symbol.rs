//! Symbol identifiers and the linear combination that defines a repair symbol.

use std::ops::Range;

/// Number of source symbol sequences that one window can cover.
pub const STREAM_COUNT: usize = 2;

/// Number of consecutive sequence numbers that a decoder retains for each stream.
pub const MAX_WINDOW_SPAN: usize = 2048;

/// Identifies a source symbol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SymbolId {
    /// Stream index, less than [`STREAM_COUNT`].
    pub stream: usize,
    /// Position in the stream. Only the low 32 bits affect the coefficients.
    pub sequence: u64,
}

impl SymbolId {
    /// Returns this symbol's nonzero coefficient in the repair symbol with the given `seed`.
    pub(crate) fn get_coefficient(self, seed: u32) -> u8 {
        let key = u64::from(seed) << 33 | (self.stream as u64) << 32 | self.sequence & 0xffff_ffff;
        let hash = (0..3).fold(key, |state, _| {
            (state ^ state >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        });
        1 + (((hash >> 32) * 255) >> 32) as u8
    }
}

/// Consecutive source symbols of one stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SymbolRange {
    /// Stream index, less than [`STREAM_COUNT`].
    pub stream: usize,
    /// Sequence numbers.
    pub sequences: Range<u64>,
}

impl SymbolRange {
    /// Iterates over the symbols in sequence order.
    pub fn into_ids(self) -> impl Iterator<Item = SymbolId> {
        let Self { stream, sequences } = self;
        sequences.map(move |sequence| SymbolId { stream, sequence })
    }
}

/// Adds the linear combination of `sources` for `seed` (31 significant bits) to `repair`.
///
/// A zeroed `repair` becomes the repair symbol. Shorter sources count as padded with zeros.
///
/// # Panics
/// If a source is longer than `repair`.
pub fn encode_repair<'a>(
    seed: u32,
    sources: impl IntoIterator<Item = (SymbolId, &'a [u8])>,
    repair: &mut [u8],
) {
    for (id, source) in sources {
        let target = &mut repair[..source.len()];
        rlnc_simdx::kernel::axpy(id.get_coefficient(seed), source, target);
    }
}
