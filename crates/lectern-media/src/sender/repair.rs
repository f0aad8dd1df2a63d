//! Builds repair packets over sets of frames.

use lectern_fec::{STREAM_COUNT, SymbolId, SymbolRange, encode_repair};
use lectern_wire::media::{
    MAX_OBJECT_RANGE_COUNT, MAX_RANGE_COUNT, ObjectHeader, SYMBOL_BYTES, SymbolBody, Window,
    WindowRange,
};

use super::Streams;
use super::frame::QueuedFrame;

/// The source symbols that one repair packet combines.
#[derive(Debug, Default)]
pub(super) struct RepairWindow {
    ranges: Vec<SymbolRange>,
}

impl RepairWindow {
    /// Creates the window of the frame at `index` of `stream` and its reference chain.
    pub fn from_chain(streams: &Streams, stream: usize, index: usize) -> Self {
        let mut window = Self::default();
        window.add_chain(streams, stream, index);
        window
    }

    /// Creates the window of one chain in each stream that has an index.
    pub fn from_chains(streams: &Streams, indices: [Option<usize>; STREAM_COUNT]) -> Self {
        let mut window = Self::default();
        for (stream, index) in indices.into_iter().enumerate() {
            if let Some(index) = index {
                window.add_chain(streams, stream, index);
            }
        }
        window
    }

    /// Returns the end of the covered sequence numbers of `stream`, if it has any.
    pub fn get_end_sequence(&self, stream: usize) -> Option<u64> {
        let ranges = self.ranges.iter().filter(|range| range.stream == stream);
        ranges.map(|range| range.sequences.end).max()
    }

    /// Adds the frame at `index` of `stream` and its reference chain.
    fn add_chain(&mut self, streams: &Streams, stream: usize, index: usize) {
        for frame in streams[stream].get_chain(index) {
            self.add_frame(stream, frame);
        }
    }

    pub fn add_frame(&mut self, stream: usize, frame: &QueuedFrame) {
        let sequences = frame.get_sequences();
        self.ranges.push(SymbolRange { stream, sequences });
    }

    /// Returns the number of source symbols. One that is in two chains counts twice.
    pub fn count_symbols(&self) -> u64 {
        let ranges = self.ranges.iter();
        ranges
            .map(|range| range.sequences.end - range.sequences.start)
            .sum()
    }

    /// Appends the body of the repair packet for `seed`.
    pub fn write_repair(mut self, streams: &Streams, seed: u16, body: &mut Vec<u8>) {
        self.merge_ranges(MAX_RANGE_COUNT);
        let symbol = &mut [0; SYMBOL_BYTES][..streams[0].symbol_bytes];
        let window = self.add_combination(streams, seed, symbol);
        SymbolBody::Repair {
            seed,
            window,
            symbol,
        }
        .write(body);
    }

    /// Appends the body of a packet with the sum of an object's `symbol` and the repair for `seed`.
    pub fn write_object(
        mut self,
        streams: &Streams,
        seed: u16,
        object: ObjectHeader,
        mut symbol: Vec<u8>,
        body: &mut Vec<u8>,
    ) {
        self.merge_ranges(MAX_OBJECT_RANGE_COUNT);
        let window = self.add_combination(streams, seed, &mut symbol);
        SymbolBody::Object {
            seed,
            window,
            object,
            symbol: &symbol,
        }
        .write(body);
    }

    /// Adds the linear combination for `seed` to `symbol`, and returns the window as it is sent.
    fn add_combination(&self, streams: &Streams, seed: u16, symbol: &mut [u8]) -> Window {
        for &SymbolRange {
            stream,
            ref sequences,
        } in &self.ranges
        {
            let sources = streams[stream].get_symbols(sequences.clone());
            let sources = sources.map(|(sequence, source)| (SymbolId { stream, sequence }, source));
            encode_repair(seed.into(), sources, symbol);
        }
        let ranges = self.ranges.iter().map(|range| WindowRange {
            stream: range.stream as u8,
            start: range.sequences.start as u32,
            length: (range.sequences.end - range.sequences.start) as u16,
        });
        ranges.collect()
    }

    /// Sorts and joins the ranges, then covers the smallest gaps until `max_count` remain.
    fn merge_ranges(&mut self, max_count: usize) {
        let ranges = &mut self.ranges;
        ranges.sort_unstable_by_key(|range| (range.stream, range.sequences.start));
        ranges.dedup_by(|next, range| {
            let is_joined =
                next.stream == range.stream && next.sequences.start <= range.sequences.end;
            if is_joined {
                range.sequences.end = range.sequences.end.max(next.sequences.end);
            }
            is_joined
        });
        while ranges.len() > max_count
            && let Some(index) = (1..ranges.len())
                .filter(|&index| ranges[index - 1].stream == ranges[index].stream)
                .min_by_key(|&index| {
                    ranges[index].sequences.start - ranges[index - 1].sequences.end
                })
        {
            ranges[index - 1].sequences.end = ranges.remove(index).sequences.end;
        }
    }
}
