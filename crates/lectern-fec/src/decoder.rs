//! Recovery of lost source symbols from repair symbols with arbitrary windows.

use smallvec::SmallVec;

use crate::equations::LinearSystem;
use crate::store::SymbolStore;
use crate::{MAX_WINDOW_SPAN, STREAM_COUNT, SymbolId, SymbolRange, encode_repair};

/// Recovers each source symbol as soon as the symbols received so far determine it.
///
/// Memory is bounded for any input: each stream retains its newest [`MAX_WINDOW_SPAN`] sequence
/// numbers, and the number of stored repair symbols is capped.
#[derive(Debug)]
pub struct WindowDecoder {
    pub(crate) symbol_bytes: usize,
    stores: [SymbolStore; STREAM_COUNT],
    system: LinearSystem,
    /// The symbols that have not been polled, newest first.
    new_symbols: SmallVec<[SymbolId; 2]>,
}

impl WindowDecoder {
    /// Creates a decoder for repair symbols of exactly `symbol_bytes` and source symbols of at
    /// most that length. Symbols of other lengths are ignored.
    pub fn new(symbol_bytes: usize) -> Self {
        Self {
            symbol_bytes,
            stores: Default::default(),
            system: LinearSystem::default(),
            new_symbols: SmallVec::new(),
        }
    }

    /// Adds a source symbol. A duplicate or released one is ignored.
    pub fn add_source(&mut self, id: SymbolId, symbol: &[u8]) {
        let store = &self.stores[id.stream];
        if symbol.len() > self.symbol_bytes
            || store.is_released(id.sequence)
            || store.contains_range(&(id.sequence..id.sequence + 1))
        {
            return;
        }
        self.limit_span(id.stream, id.sequence + 1);
        self.stores[id.stream].insert(id.sequence, symbol, self.symbol_bytes);
        self.new_symbols.insert(0, id);
        if self.system.substitute_symbol(id, symbol) {
            self.store_solutions();
        }
    }

    /// Adds a repair symbol whose `window` consists of disjoint, nonempty ranges.
    ///
    /// `symbol` is not read if the whole window is known or a part of it is released.
    pub fn add_repair(
        &mut self,
        seed: u32,
        window: impl Iterator<Item = SymbolRange> + Clone,
        symbol: &[u8],
    ) {
        if symbol.len() != self.symbol_bytes || self.is_window_known(window.clone()) {
            return;
        }
        for range in window.clone() {
            self.limit_span(range.stream, range.sequences.end);
        }
        let is_released =
            |range: SymbolRange| self.stores[range.stream].is_released(range.sequences.start);
        if window.clone().any(is_released) {
            return;
        }
        let mut value = Box::<[u8]>::from(symbol);
        let mut unknowns = SmallVec::<[_; 8]>::new();
        for SymbolRange { stream, sequences } in window {
            let (store, mut start) = (&self.stores[stream], sequences.start);
            let get_ids = |sequences| SymbolRange { stream, sequences }.into_ids();
            for known in store.iter_known_ranges(sequences.clone()) {
                unknowns.extend(get_ids(start..known.start));
                start = known.end;
                // Addition and subtraction are the same operation in GF(256).
                let sources = get_ids(known).map(|id| (id, store.get_known(id.sequence)));
                encode_repair(seed, sources, &mut value);
            }
            unknowns.extend(get_ids(start..sequences.end));
        }
        self.system.add_equation(seed, &unknowns, value);
        self.store_solutions();
    }

    /// Returns whether every source symbol of `window` is known and retained.
    #[inline]
    pub fn is_window_known(&self, mut window: impl Iterator<Item = SymbolRange>) -> bool {
        window.all(|range| self.stores[range.stream].contains_range(&range.sequences))
    }

    /// Subtracts the repair symbol of a known `window` from `symbol`, which may be shorter.
    pub fn subtract_repair(
        &self,
        seed: u32,
        window: impl Iterator<Item = SymbolRange>,
        symbol: &mut [u8],
    ) {
        let length = symbol.len();
        let sources = window.flat_map(SymbolRange::into_ids).filter_map(|id| {
            let source = self.get_symbol(id)?;
            Some((id, &source[..source.len().min(length)]))
        });
        encode_repair(seed, sources, symbol);
    }

    /// Returns the next symbol that became known, by reception or by recovery.
    #[inline]
    pub fn poll_symbol(&mut self) -> Option<SymbolId> {
        let id = self.new_symbols.pop()?;
        if self.new_symbols.is_empty() && self.new_symbols.spilled() {
            self.new_symbols = SmallVec::new();
        }
        Some(id)
    }

    /// Returns a known source symbol. A recovered one is padded with zeros to the symbol size.
    #[inline]
    pub fn get_symbol(&self, id: SymbolId) -> Option<&[u8]> {
        self.stores[id.stream].get(id.sequence)
    }

    /// Frees the symbols of `end.stream` that precede `end`.
    #[inline]
    pub fn release_before(&mut self, end: SymbolId) {
        let store = &mut self.stores[end.stream];
        if end.sequence > 0 && !store.is_released(end.sequence - 1) {
            store.release_before(end.sequence);
            self.system
                .remove_unknowns(|id| id.stream == end.stream && id.sequence < end.sequence);
        }
    }

    fn limit_span(&mut self, stream: usize, end_sequence: u64) {
        let sequence = end_sequence.saturating_sub(MAX_WINDOW_SPAN as u64);
        self.release_before(SymbolId { stream, sequence });
    }

    fn store_solutions(&mut self) {
        self.system.take_solutions(|id, symbol| {
            self.stores[id.stream].insert(id.sequence, symbol, self.symbol_bytes);
            self.new_symbols.insert(0, id);
        });
    }
}
