//! A video or screen frame as source symbols, and how much of it has been sent.

use std::ops::Range;

use bytes::Bytes;
use lectern_types::LocalTime;
use lectern_wire::media::{FrameHeader, SymbolBody};

use super::activity::ScreenActivity;

#[derive(Debug)]
pub(super) struct QueuedFrame {
    pub header: FrameHeader,
    /// The class of a screen frame.
    pub activity: ScreenActivity,
    /// When the frame was queued.
    pub queue_time: LocalTime,
    /// The last send time at which a packet arrives within the video deadline.
    pub send_deadline: LocalTime,
    /// Source symbols sent so far.
    pub sent_count: usize,
    /// When the newest source symbol was sent.
    pub sent_time: LocalTime,
    /// Repair symbols that follow the source symbols.
    pub protection_count: usize,
    /// Repair symbols sent on behalf of this frame, not counting fill.
    pub repair_count: usize,
    pub first_sequence: u64,
    /// The access unit.
    pub data: Bytes,
    pub symbol_bytes: usize,
    /// The source symbols, concatenated.
    pub symbols: Vec<u8>,
}

impl QueuedFrame {
    pub fn is_keyframe(&self) -> bool {
        self.header.reference_distance == 0
    }

    pub fn get_symbol_count(&self) -> usize {
        self.symbols.len().div_ceil(self.symbol_bytes)
    }

    pub fn is_sent(&self) -> bool {
        self.sent_count == self.get_symbol_count()
    }

    pub fn get_sequences(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.get_symbol_count() as u64
    }

    /// Iterates over the source symbols and their sequence numbers.
    pub fn get_symbols(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.get_sequences()
            .zip(self.symbols.chunks(self.symbol_bytes))
    }

    pub fn write_next_source(&mut self, now: LocalTime, body: &mut Vec<u8>) {
        if let Some((sequence, symbol)) = self.get_symbols().nth(self.sent_count) {
            let sequence = sequence as u32;
            SymbolBody::Source { sequence, symbol }.write(body);
        }
        self.sent_count += 1;
        self.sent_time = now;
    }
}
