//! Joins the source symbols of one stream into frames.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lectern_fec::{MAX_WINDOW_SPAN, SymbolId, SymbolRange, WindowDecoder};
use lectern_types::PagePosition;
use lectern_wire::Reader;
use lectern_wire::media::{Fragment, FrameHeader, SYMBOL_BYTES, WindowRange};

use super::clock::SenderTime;

/// Time for which repair windows may still cover the symbols that precede a keyframe.
const SUPERSEDED_SYMBOL_LIFETIME: Duration = Duration::from_millis(700);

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
    known_count: u64,
    /// Known once the last fragment is.
    fragment_count: Option<u64>,
}

#[derive(Debug)]
pub(super) struct FrameAssembler {
    stream: usize,
    /// The highest sequence number that any packet covered, plus one.
    end_sequence: Option<u64>,
    /// Incomplete frames by first sequence number.
    partial_frames: BTreeMap<u64, PartialFrame>,
    /// Completion time and first sequence number of the keyframes whose predecessors are retained.
    keyframes: VecDeque<(SenderTime, u64)>,
}

impl FrameAssembler {
    pub fn new(stream: usize) -> Self {
        Self {
            stream,
            end_sequence: None,
            partial_frames: BTreeMap::new(),
            keyframes: VecDeque::new(),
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
        let fragment = self.get_fragment(decoder, sequence)?;
        let first_sequence = sequence - u64::from(fragment.index);
        let partial = self.partial_frames.entry(first_sequence).or_default();
        partial.known_count += 1;
        if fragment.is_last {
            partial.fragment_count = Some(u64::from(fragment.index) + 1);
        }
        let fragment_count = partial
            .fragment_count
            .filter(|&count| count == partial.known_count)?;
        self.partial_frames.remove(&first_sequence);
        let frame =
            self.join_fragments(decoder, first_sequence..first_sequence + fragment_count)?;
        let newest_keyframe = self.keyframes.back();
        if frame.header.reference_distance == 0
            && newest_keyframe.is_none_or(|&(_, sequence)| sequence < first_sequence)
        {
            self.keyframes.push_back((send_time, first_sequence));
        }
        Some(frame)
    }

    fn get_fragment<'a>(&self, decoder: &'a WindowDecoder, sequence: u64) -> Option<Fragment<'a>> {
        let stream = self.stream;
        Fragment::parse(decoder.get_symbol(SymbolId { stream, sequence })?).ok()
    }

    fn join_fragments(
        &self,
        decoder: &WindowDecoder,
        sequences: Range<u64>,
    ) -> Option<AssembledFrame> {
        let mut content = Vec::with_capacity(sequences.clone().count() * SYMBOL_BYTES);
        for (sequence, index) in sequences.clone().zip(0..) {
            let fragment = self.get_fragment(decoder, sequence);
            content.extend_from_slice(fragment.filter(|fragment| fragment.index == index)?.payload);
        }
        let content = Bytes::from(content);
        let mut reader = Reader::new(&content);
        Some(AssembledFrame {
            header: FrameHeader::read(&mut reader).ok()?,
            sequences,
            page: None,
            data: content.slice_ref(reader.read_remaining()),
        })
    }

    /// Frees the symbols and incomplete frames that no future repair window covers.
    fn release_symbols(&mut self, decoder: &mut WindowDecoder, send_time: SenderTime) {
        let end_sequence = self.end_sequence.unwrap_or_default();
        let mut sequence = end_sequence.saturating_sub(MAX_WINDOW_SPAN as u64);
        let expiry_time = send_time.subtract_age(SUPERSEDED_SYMBOL_LIFETIME);
        while let Some(&(completion_time, first_sequence)) = self.keyframes.front()
            && (completion_time < expiry_time || first_sequence < sequence)
        {
            sequence = sequence.max(first_sequence);
            self.keyframes.pop_front();
        }
        while let Some(partial) = self.partial_frames.first_entry()
            && *partial.key() < sequence
        {
            partial.remove();
        }
        let stream = self.stream;
        decoder.release_before(SymbolId { stream, sequence });
    }
}
