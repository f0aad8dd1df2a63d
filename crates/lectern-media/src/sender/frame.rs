//! A video or screen frame as source symbols, and how much of it has been sent.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lectern_types::{ContentClass, LocalTime};
use lectern_wire::media::{FrameHeader, SymbolBody};

/// Allowance for jitter and hand-over before a video frame's send deadline.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(6);

#[derive(Debug)]
pub(super) struct QueuedFrame {
    pub header: FrameHeader,
    /// The class of a frame that changes the screen.
    pub content_class: Option<ContentClass>,
    pub capture_time: LocalTime,
    /// When the previous frame's picture left the screen, if the encoder has reported that.
    pub change_time: Option<LocalTime>,
    /// When the frame was queued.
    pub queue_time: LocalTime,
    /// The last send time at which a packet arrives within the video deadline.
    pub send_deadline: LocalTime,
    /// Source symbols sent so far.
    pub sent_count: usize,
    /// When the newest source symbol was sent.
    pub sent_time: LocalTime,
    /// Repair symbols that directly follow the source symbols.
    pub initial_repair_count: usize,
    /// Repair symbols sent on behalf of this frame.
    pub repair_count: usize,
    /// The packets that repeated a video frame just before its deadline.
    pub repeat_count: usize,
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

    /// Returns the packets that remain of the source symbols and of `repair_count` repair symbols.
    pub fn count_pending_packets(&self, repair_count: usize) -> usize {
        self.get_symbol_count() - self.sent_count + repair_count.saturating_sub(self.repair_count)
    }

    /// Returns the last time at which repair reaches a receiver within the video deadline.
    pub fn get_repair_deadline(&self) -> LocalTime {
        self.send_deadline - ARRIVAL_MARGIN
    }

    pub fn get_sequences(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.get_symbol_count() as u64
    }

    /// Iterates over the source symbols and their sequence numbers.
    pub fn get_symbols(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.get_sequences()
            .zip(self.symbols.chunks(self.symbol_bytes))
    }

    /// Appends the body of the source symbol at `symbol_index`.
    pub fn write_source(&self, symbol_index: usize, body: &mut Vec<u8>) {
        if let Some((sequence, symbol)) = self.get_symbols().nth(symbol_index) {
            let sequence = sequence as u32;
            SymbolBody::Source { sequence, symbol }.write(body);
        }
    }

    pub fn write_next_source(&mut self, now: LocalTime, body: &mut Vec<u8>) {
        self.write_source(self.sent_count, body);
        self.sent_count += 1;
        self.sent_time = now;
    }
}
