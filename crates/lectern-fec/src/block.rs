//! The code applied to one byte object: an endless series of symbols, of which almost any
//! [`get_source_symbol_count`] distinct ones restore the object.

use std::iter;

use crate::equations::MAX_EQUATION_COUNT;
use crate::{SymbolId, SymbolRange, WindowDecoder, encode_repair};

/// Returns the number of source symbols of an object: its length divided by the nonzero
/// `symbol_bytes`, rounded up.
pub fn get_source_symbol_count(object_bytes: usize, symbol_bytes: usize) -> usize {
    object_bytes.div_ceil(symbol_bytes)
}

fn get_block_range(symbol_count: usize) -> SymbolRange {
    SymbolRange {
        stream: 0,
        sequences: 0..symbol_count as u64,
    }
}

/// Returns symbol `symbol_number` of `object`, which is always `symbol_bytes` long.
///
/// The first symbols are the object itself, padded with zeros. All later ones are repair symbols.
///
/// # Panics
/// If `symbol_bytes` is 0.
pub fn encode_block_symbol(object: &[u8], symbol_bytes: usize, symbol_number: u32) -> Vec<u8> {
    let mut symbol = vec![0; symbol_bytes];
    let sources = object.chunks(symbol_bytes);
    match sources.clone().nth(symbol_number as usize) {
        Some(source) => symbol[..source.len()].copy_from_slice(source),
        None => {
            let ids = get_block_range(sources.len()).into_ids();
            encode_repair(symbol_number, ids.zip(sources), &mut symbol);
        }
    }
    symbol
}

/// Restores an object from the output of [`encode_block_symbol`], in any order.
#[derive(Debug)]
pub struct BlockDecoder {
    decoder: WindowDecoder,
    object_bytes: usize,
    source_count: usize,
    missing_count: usize,
}

impl BlockDecoder {
    /// Creates a decoder, or returns `None` if `symbol_bytes` is 0 or the object has more than
    /// 1,024 source symbols.
    pub fn new(object_bytes: usize, symbol_bytes: usize) -> Option<Self> {
        let source_count =
            (symbol_bytes > 0).then(|| get_source_symbol_count(object_bytes, symbol_bytes))?;
        (source_count <= MAX_EQUATION_COUNT).then(|| Self {
            decoder: WindowDecoder::new(symbol_bytes),
            object_bytes,
            source_count,
            missing_count: source_count,
        })
    }

    /// Extends the object to `object_bytes` if it is shorter, and keeps every symbol received.
    /// The sender must have appended to the object at a symbol boundary.
    ///
    /// Returns `false`, and changes nothing, if the object would have more than 1,024 source symbols.
    pub fn extend_object(&mut self, object_bytes: usize) -> bool {
        let object_bytes = object_bytes.max(self.object_bytes);
        let source_count = get_source_symbol_count(object_bytes, self.decoder.symbol_bytes);
        if source_count > MAX_EQUATION_COUNT {
            return false;
        }
        self.missing_count += source_count - self.source_count;
        (self.object_bytes, self.source_count) = (object_bytes, source_count);
        true
    }

    /// Adds a symbol and returns the object if it is now complete.
    /// A duplicate or a symbol of the wrong length is ignored.
    pub fn add_symbol(&mut self, symbol_number: u32, symbol: &[u8]) -> Option<Vec<u8>> {
        self.add_prefix_symbol(self.object_bytes, symbol_number, symbol)
    }

    /// Like [`Self::add_symbol`], for a symbol that was encoded when the object had `prefix_bytes`.
    /// A prefix that is longer than the object is ignored.
    pub fn add_prefix_symbol(
        &mut self,
        prefix_bytes: usize,
        symbol_number: u32,
        symbol: &[u8],
    ) -> Option<Vec<u8>> {
        if prefix_bytes > self.object_bytes {
            return None;
        }
        let prefix_count = get_source_symbol_count(prefix_bytes, self.decoder.symbol_bytes);
        let block = get_block_range(prefix_count);
        let (stream, sequence) = (block.stream, u64::from(symbol_number));
        if !block.sequences.contains(&sequence) {
            let window = iter::once(block);
            self.decoder.add_repair(symbol_number, window, symbol);
        } else if symbol.len() == self.decoder.symbol_bytes {
            let id = SymbolId { stream, sequence };
            self.decoder.add_source(id, symbol);
        }
        self.missing_count -= iter::from_fn(|| self.decoder.poll_symbol()).count();
        if self.missing_count > 0 {
            return None;
        }
        let ids = get_block_range(self.source_count).into_ids();
        let symbols = ids.map(|id| self.decoder.get_symbol(id));
        let mut object = symbols.collect::<Option<Vec<_>>>()?.concat();
        object.truncate(self.object_bytes);
        Some(object)
    }
}
