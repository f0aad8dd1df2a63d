//! Builds repair packets over sets of frames.

use lectern_fec::{SymbolId, SymbolRange, encode_repair};
use lectern_wire::media::{MAX_RANGE_COUNT, SYMBOL_BYTES, SymbolBody, WindowRange};

use super::Streams;

/// The source symbols that one repair packet combines.
#[derive(Debug, Default)]
pub(super) struct RepairWindow {
    ranges: Vec<SymbolRange>,
}

impl RepairWindow {
    /// Adds the frame at `position` of `stream` and its reference chain.
    pub fn add_chain(&mut self, streams: &Streams, stream: usize, position: usize) {
        let chain = streams[stream].get_chain(position);
        self.ranges.extend(chain.map(|frame| SymbolRange {
            stream,
            sequences: frame.get_sequences(),
        }));
    }

    /// Appends the body of the repair packet for `seed`.
    pub fn write_repair(mut self, streams: &Streams, seed: u16, body: &mut Vec<u8>) {
        self.merge_ranges();
        let symbol = &mut [0; SYMBOL_BYTES][..streams[0].symbol_bytes];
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
        let window = ranges.collect();
        SymbolBody::Repair {
            seed,
            window,
            symbol,
        }
        .write(body);
    }

    /// Sorts and joins the ranges, then covers the smallest gaps until they fit a packet header.
    fn merge_ranges(&mut self) {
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
        while ranges.len() > MAX_RANGE_COUNT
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
