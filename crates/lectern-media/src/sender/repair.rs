//! Builds RaptorQ repair packets. Each frame is one source block.

use std::sync::LazyLock;

use lectern_wire::media::{SYMBOL_BYTES, SymbolBody, WindowRange};
use raptorq::{ObjectTransmissionInformation, SourceBlockEncoder};

use super::Streams;

/// Share of the fill that goes to the most urgent frame. The rest is a carousel of the chains.
static URGENT_PERCENT: LazyLock<u32> =
    LazyLock::new(|| read_parameter("URGENT_PERCENT", 30.0) as u32);

/// Reads a tuning parameter of this experiment from the environment.
pub(super) fn read_parameter(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().expect(name))
}

/// The frames from which one repair packet's block is selected, most urgent first.
#[derive(Debug, Default)]
pub(super) struct RepairWindow {
    frames: Vec<(usize, usize)>,
}

impl RepairWindow {
    pub fn add_frame(&mut self, stream: usize, position: usize) {
        self.frames.push((stream, position));
    }

    /// Adds the frame at `position` of `stream` and its reference chain, once per symbol.
    pub fn add_chain(&mut self, streams: &Streams, stream: usize, position: usize) {
        let frames = &streams[stream].frames;
        for frame in streams[stream].get_chain(position) {
            let position =
                frames.partition_point(|other| other.first_sequence < frame.first_sequence);
            self.frames
                .extend(frame.get_sequences().map(|_| (stream, position)));
        }
    }

    /// Appends the body of the next repair packet of the block that `seed` selects.
    pub fn write_repair(self, streams: &mut Streams, seed: u16, body: &mut Vec<u8>) {
        // Two low-discrepancy sequences spread the carousel evenly over a changing set of frames.
        let is_urgent = (u32::from(seed.wrapping_mul(27_145)) * 100) >> 16 < *URGENT_PERCENT;
        let carousel_index = (usize::from(seed.wrapping_mul(40_503)) * self.frames.len()) >> 16;
        let (stream, position) = self.frames[if is_urgent { 0 } else { carousel_index }];
        let frame = &mut streams[stream].frames[position];
        let symbol_count = frame.get_symbol_count();
        let encoder = frame.encoder.get_or_insert_with(|| {
            let mut block = frame.symbols.clone();
            block.resize(symbol_count * SYMBOL_BYTES, 0);
            let config = ObjectTransmissionInformation::new(0, SYMBOL_BYTES as u16, 0, 1, 1);
            SourceBlockEncoder::new(0, &config, &block)
        });
        let range = WindowRange {
            stream: stream as u8,
            start: frame.first_sequence as u32,
            length: symbol_count as u16,
        };
        let seed = frame.next_repair_id;
        frame.next_repair_id = seed.wrapping_add(1);
        let packets = encoder.repair_packets(seed.into(), 1);
        SymbolBody::Repair {
            seed,
            window: [range].into_iter().collect(),
            symbol: packets[0].data(),
        }
        .write(body);
    }
}
