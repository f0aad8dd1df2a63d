//! The known source symbols of one stream.

use std::collections::VecDeque;
use std::ops::Range;

/// Known symbols by sequence number. The caller bounds the span with `release_before`.
#[derive(Debug, Default)]
pub(crate) struct SymbolStore {
    /// Symbols before this sequence number are released.
    start: u64,
    /// Symbols from `start` on.
    symbols: VecDeque<Option<Vec<u8>>>,
    /// Buffers of released symbols. Reusing them avoids the allocator's accesses to cold memory.
    spare_buffers: Vec<Vec<u8>>,
    /// Maximal runs of known symbols, in order. There is usually one, which makes
    /// `contains_range` cheap.
    known_ranges: Vec<Range<u64>>,
}

impl SymbolStore {
    #[inline]
    pub fn is_released(&self, sequence: u64) -> bool {
        sequence < self.start
    }

    #[inline]
    pub fn get(&self, sequence: u64) -> Option<&[u8]> {
        let offset = usize::try_from(sequence.checked_sub(self.start)?).ok()?;
        self.symbols.get(offset)?.as_deref()
    }

    #[inline]
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        let mut known_ranges = self.known_ranges.iter();
        known_ranges
            .rfind(|known| known.start <= range.start)
            .is_some_and(|known| range.end <= known.end)
    }

    /// Stores a symbol that is neither known nor released, in a buffer of `capacity` bytes.
    pub fn insert(&mut self, sequence: u64, symbol: &[u8], capacity: usize) {
        let spare_buffer = self.spare_buffers.pop();
        let mut buffer = spare_buffer.unwrap_or_else(|| Vec::with_capacity(capacity));
        buffer.clear();
        buffer.extend_from_slice(symbol);
        let offset = (sequence - self.start) as usize;
        if self.symbols.len() <= offset {
            self.symbols.resize(offset + 1, None);
        }
        self.symbols[offset] = Some(buffer);

        let ranges = &mut self.known_ranges;
        let index = ranges.partition_point(|known| known.start < sequence);
        let end = match ranges.get(index) {
            Some(next) if next.start == sequence + 1 => ranges.remove(index).end,
            _ => sequence + 1,
        };
        match ranges[..index].last_mut() {
            Some(previous) if previous.end == sequence => previous.end = end,
            _ => ranges.insert(index, sequence..end),
        }
    }

    /// Frees the symbols before `sequence`. Returns whether the release point advanced.
    #[inline]
    pub fn release_before(&mut self, sequence: u64) -> bool {
        if sequence <= self.start {
            return false;
        }
        let released_count = (sequence - self.start).min(self.symbols.len() as u64);
        let released = self.symbols.drain(..released_count as usize);
        self.spare_buffers.extend(released.flatten());
        self.start = sequence;
        self.known_ranges.retain_mut(|known| {
            known.start = known.start.max(sequence);
            known.start < known.end
        });
        true
    }
}
