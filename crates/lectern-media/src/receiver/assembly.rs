//! Joins the source symbols of one stream into frames.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes};
use lectern_fec::{MAX_WINDOW_SPAN, SymbolId, SymbolRange, WindowDecoder};
use lectern_types::PagePosition;
use lectern_wire::Reader;
use lectern_wire::media::{Fragment, FrameHeader, SYMBOL_BYTES, WindowRange};
use smallvec::SmallVec;

use super::arena::FrameArena;
use super::clock::SenderTime;

/// Time for which repair windows may still cover the symbols that precede a keyframe.
const SUPERSEDED_SYMBOL_LIFETIME: Duration = Duration::from_millis(700);
const ARENA_BLOCK_BYTES: usize = 32 << 10;

/// A frame whose symbols are all known.
#[derive(Debug)]
pub(super) struct AssembledFrame {
    pub header: FrameHeader,
    pub sequences: Range<u64>,
    /// The page that a deck's frame shows.
    pub page: Option<PagePosition>,
    pub data: Bytes,
}

#[derive(Debug, Default)]
struct PartialFrame {
    first_sequence: u64,
    known_count: u64,
    /// Known once the last fragment is.
    fragment_count: Option<u64>,
}

#[derive(Debug)]
pub(super) struct FrameAssembler {
    stream: usize,
    /// The highest sequence number that any packet covered, plus one.
    end_sequence: Option<u64>,
    /// Incomplete frames in sequence order.
    partial_frames: SmallVec<[PartialFrame; 3]>,
    /// Send time and sequence number of the first symbol of the keyframes whose predecessors are retained.
    keyframes: SmallVec<[(SenderTime, u64); 4]>,
    arena: FrameArena<ARENA_BLOCK_BYTES>,
}

impl FrameAssembler {
    pub fn new(stream: usize) -> Self {
        Self {
            stream,
            end_sequence: None,
            partial_frames: SmallVec::new(),
            keyframes: SmallVec::new(),
            arena: FrameArena::default(),
        }
    }

    /// Extends a 32-bit sequence number to the value nearest to the highest one seen.
    pub fn unwrap_sequence(&self, sequence: u32) -> u64 {
        match self.end_sequence {
            Some(end) => end.wrapping_add_signed((sequence.wrapping_sub(end as u32) as i32).into()),
            // The offset leaves room for earlier sequence numbers.
            None => (1 << 32) + u64::from(sequence),
        }
    }

    pub fn unwrap_range(&self, range: &WindowRange) -> SymbolRange {
        let start = self.unwrap_sequence(range.start);
        SymbolRange {
            stream: self.stream,
            sequences: start..start + u64::from(range.length),
        }
    }

    /// Records that the stream extends at least to `end_sequence`.
    pub fn advance_to(&mut self, end_sequence: u64) {
        self.end_sequence = self.end_sequence.max(Some(end_sequence));
    }

    /// Counts a symbol that became known, and returns its frame if that is now complete and valid.
    pub fn add_symbol(
        &mut self,
        decoder: &mut WindowDecoder,
        sequence: u64,
        send_time: SenderTime,
    ) -> Option<AssembledFrame> {
        self.release_symbols(decoder, send_time);
        let fragment = get_fragment(
            decoder,
            SymbolId {
                stream: self.stream,
                sequence,
            },
        )?;
        let first_sequence = sequence - u64::from(fragment.index);
        if fragment.index == 0 {
            self.record_keyframe(sequence, fragment.payload, send_time);
        }
        let frames = &mut self.partial_frames;
        let position = frames
            .binary_search_by_key(&first_sequence, |partial| partial.first_sequence)
            .unwrap_or_else(|position| {
                frames.insert(
                    position,
                    PartialFrame {
                        first_sequence,
                        ..Default::default()
                    },
                );
                position
            });
        let partial = &mut frames[position];
        partial.known_count += 1;
        if fragment.is_last {
            partial.fragment_count = Some(u64::from(fragment.index) + 1);
        }
        let fragment_count = partial
            .fragment_count
            .filter(|&count| count == partial.known_count)?;
        frames.remove(position);
        if frames.is_empty() {
            frames.shrink_to_fit();
        }
        self.join_fragments(decoder, first_sequence..first_sequence + fragment_count)
    }

    /// Records the frame at `sequence` if its first `payload` shows a keyframe. That supersedes the
    /// earlier symbols even if it is never complete here.
    fn record_keyframe(&mut self, sequence: u64, payload: &[u8], send_time: SenderTime) {
        let header = FrameHeader::read(&mut Reader::new(payload));
        if header.is_ok_and(|header| header.reference_distance == 0)
            && self
                .keyframes
                .last()
                .is_none_or(|&(_, newest)| newest < sequence)
        {
            self.keyframes.push((send_time, sequence));
        }
    }

    fn join_fragments(
        &mut self,
        decoder: &WindowDecoder,
        sequences: Range<u64>,
    ) -> Option<AssembledFrame> {
        let stream = self.stream;
        let content = self
            .arena
            .start_frame(sequences.clone().count() * SYMBOL_BYTES);
        for (sequence, index) in sequences.clone().zip(0..) {
            let fragment = get_fragment(decoder, SymbolId { stream, sequence });
            content.extend_from_slice(fragment.filter(|fragment| fragment.index == index)?.payload);
        }
        let mut content = content.split().freeze();
        let mut reader = Reader::new(&content);
        let header = FrameHeader::read(&mut reader).ok()?;
        let header_bytes = content.len() - reader.read_remaining().len();
        content.advance(header_bytes);
        Some(AssembledFrame {
            header,
            sequences,
            page: None,
            data: content,
        })
    }

    /// Forgets the incomplete frames, whose symbols the decoder no longer has.
    pub fn clear_partial_frames(&mut self) {
        self.partial_frames.clear();
    }

    /// Frees the symbols and incomplete frames that no future repair window covers.
    fn release_symbols(&mut self, decoder: &mut WindowDecoder, send_time: SenderTime) {
        let end_sequence = self.end_sequence.unwrap_or_default();
        let mut sequence = end_sequence.saturating_sub(MAX_WINDOW_SPAN as u64);
        let expiry_time = send_time.subtract_age(SUPERSEDED_SYMBOL_LIFETIME);
        while let Some(&(start_time, first_sequence)) = self.keyframes.first()
            && (start_time < expiry_time || first_sequence < sequence)
        {
            sequence = sequence.max(first_sequence);
            self.keyframes.remove(0);
        }
        let frames = &mut self.partial_frames;
        if frames
            .first()
            .is_some_and(|partial| partial.first_sequence < sequence)
        {
            frames.retain(|partial| partial.first_sequence >= sequence);
        }
        let stream = self.stream;
        decoder.release_before(SymbolId { stream, sequence });
    }
}

fn get_fragment(decoder: &WindowDecoder, id: SymbolId) -> Option<Fragment<'_>> {
    Fragment::parse(decoder.get_symbol(id)?).ok()
}
