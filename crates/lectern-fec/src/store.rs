//! The known source symbols of one stream.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

const CHUNK_SYMBOL_COUNT: u64 = 16;

/// The known symbols among [`CHUNK_SYMBOL_COUNT`] consecutive ones. They share an allocation,
/// because a receiver runs on cold caches and each page that it touches costs time.
#[derive(Debug, Default)]
struct Chunk {
    /// The symbols in order of insertion.
    bytes: Vec<u8>,
    /// The start and the end of each known symbol in `bytes`.
    bounds: [[u32; 2]; CHUNK_SYMBOL_COUNT as usize],
}

impl Chunk {
    #[inline]
    fn get_symbol(&self, sequence: u64) -> &[u8] {
        let [start, end] = self.bounds[(sequence % CHUNK_SYMBOL_COUNT) as usize];
        &self.bytes[start as usize..end as usize]
    }
}

/// Known symbols by sequence number. The caller bounds the span with `release_before`.
#[derive(Debug, Default)]
pub(crate) struct SymbolStore {
    /// Symbols before this sequence number are released.
    start: u64,
    /// The first sequence number of `chunks`, divided by [`CHUNK_SYMBOL_COUNT`].
    first_chunk_number: u64,
    chunks: VecDeque<Chunk>,
    /// Maximal runs of known symbols, in order. There are usually one or two.
    known_ranges: SmallVec<[Range<u64>; 4]>,
}

impl SymbolStore {
    #[inline]
    pub fn is_released(&self, sequence: u64) -> bool {
        sequence < self.start
    }

    #[inline]
    pub fn get(&self, sequence: u64) -> Option<&[u8]> {
        self.contains_range(&(sequence..sequence.checked_add(1)?))
            .then(|| self.get_known(sequence))
    }

    /// Returns a symbol that is known.
    #[inline]
    pub fn get_known(&self, sequence: u64) -> &[u8] {
        let offset = sequence / CHUNK_SYMBOL_COUNT - self.first_chunk_number;
        self.chunks[offset as usize].get_symbol(sequence)
    }

    #[inline]
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        let mut known_ranges = self.known_ranges.iter();
        known_ranges
            .rfind(|known| known.start <= range.start)
            .is_some_and(|known| range.end <= known.end)
    }

    /// Iterates over the runs of known symbols in `range`.
    pub fn iter_known_ranges(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let ranges = &self.known_ranges;
        let index = ranges.partition_point(|known| known.end <= range.start);
        ranges[index..]
            .iter()
            .take_while(move |known| known.start < range.end)
            .map(move |known| known.start.max(range.start)..known.end.min(range.end))
    }

    /// Stores a symbol of at most `max_bytes` that is neither known nor released.
    pub fn insert(&mut self, sequence: u64, symbol: &[u8], max_bytes: usize) {
        let chunk = self.get_or_insert_chunk(sequence / CHUNK_SYMBOL_COUNT);
        if chunk.bytes.capacity() == 0 {
            chunk.bytes = Vec::with_capacity(CHUNK_SYMBOL_COUNT as usize * max_bytes);
        }
        let start = chunk.bytes.len();
        chunk.bytes.extend_from_slice(symbol);
        chunk.bounds[(sequence % CHUNK_SYMBOL_COUNT) as usize] =
            [start as u32, chunk.bytes.len() as u32];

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

    fn get_or_insert_chunk(&mut self, chunk_number: u64) -> &mut Chunk {
        if self.chunks.is_empty() {
            self.first_chunk_number = chunk_number;
        }
        while chunk_number < self.first_chunk_number {
            self.first_chunk_number -= 1;
            self.chunks.push_front(Chunk::default());
        }
        let offset = (chunk_number - self.first_chunk_number) as usize;
        if self.chunks.len() <= offset {
            self.chunks.resize_with(offset + 1, Chunk::default);
        }
        &mut self.chunks[offset]
    }

    /// Frees the symbols before `sequence`, of which at least one is not released.
    pub fn release_before(&mut self, sequence: u64) {
        self.start = sequence;
        while self.first_chunk_number < sequence / CHUNK_SYMBOL_COUNT
            && self.chunks.pop_front().is_some()
        {
            self.first_chunk_number += 1;
        }
        self.known_ranges.retain_mut(|known| {
            known.start = known.start.max(sequence);
            known.start < known.end
        });
        if self.known_ranges.len() <= 1 {
            self.known_ranges.shrink_to_fit();
        }
    }
}
