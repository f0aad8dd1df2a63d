//! The video or screen frames that are still sent or repaired, and their references.

use std::collections::VecDeque;
use std::iter;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lectern_fec::MAX_WINDOW_SPAN;
use lectern_types::{FrameIndex, LocalTime};
use lectern_wire::media::{FrameHeader, SYMBOL_BYTES};

use super::activity::ScreenActivity;
use super::frame::QueuedFrame;
use super::protection::count_protection;
use crate::error::MAX_CHAIN_SPAN;
use crate::{FrameError, MAX_FRAME_BYTES};

/// Source symbols after a keyframe at which the next one is requested, to bound the join time.
const KEYFRAME_REQUEST_SPAN: u64 = 300;
/// The shortest time for which a frame is sent. Receivers may have a longer playout delay.
const MIN_LIFETIME: Duration = Duration::from_millis(100);
/// The longest time for which a superseded frame is repaired. Receivers free it soon after.
const MAX_LIFETIME: Duration = Duration::from_millis(500);
/// Time that a source gets to answer a keyframe request before the next one.
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_millis(300);

/// The frames of one stream, oldest first. Every frame's reference chain is in the queue.
#[derive(Debug)]
pub(super) struct StreamQueue {
    pub frames: VecDeque<QueuedFrame>,
    /// A frame that is retained with its chain although it may be superseded.
    pub pinned_index: Option<FrameIndex>,
    pub symbol_bytes: usize,
    /// The sequence number at which the source started.
    start_sequence: u64,
    next_sequence: u64,
    has_keyframe_request: bool,
    keyframe_request_time: Option<LocalTime>,
}

impl StreamQueue {
    pub fn new(first_sequence: u64) -> Self {
        Self {
            frames: VecDeque::new(),
            pinned_index: None,
            symbol_bytes: SYMBOL_BYTES,
            start_sequence: first_sequence,
            next_sequence: first_sequence,
            has_keyframe_request: false,
            keyframe_request_time: None,
        }
    }

    pub fn clear(&mut self) {
        *self = Self {
            symbol_bytes: self.symbol_bytes,
            ..Self::new(self.next_sequence)
        };
    }

    /// Prepares the frames that were held back. They go out in case the source supplies no keyframe,
    /// but they are not overdue, and the next keyframe supersedes them at once, unless they are partly sent.
    pub fn resume(&mut self, now: LocalTime) {
        for frame in self.frames.iter_mut().filter(|frame| !frame.is_sent()) {
            frame.queue_time = now;
            frame.send_deadline = match (frame.sent_count, frame.is_keyframe()) {
                (1.., _) => now + MAX_LIFETIME,
                (0, true) => now + MIN_LIFETIME,
                (0, false) => now,
            };
        }
    }

    /// Cuts the newest keyframe and its successors into new symbols, and sends them again.
    pub fn set_symbol_bytes(&mut self, now: LocalTime, symbol_bytes: usize) {
        let keyframe_position = self.find_newest_keyframe().unwrap_or_default();
        let frames = self.frames.split_off(keyframe_position);
        self.symbol_bytes = symbol_bytes;
        self.clear();
        for QueuedFrame {
            header,
            data,
            activity,
            send_deadline,
            ..
        } in frames
        {
            // A chain that has become too long ends with a keyframe request.
            if self
                .push_frame(now, header, data, activity, send_deadline, 0.0)
                .is_err()
            {
                break;
            }
        }
    }

    /// Returns whether the oldest retained frame is the source's first, and has been sent.
    pub fn has_sent_first_frame(&self) -> bool {
        let oldest = self.frames.front();
        oldest.is_some_and(|frame| frame.first_sequence == self.start_sequence && frame.is_sent())
    }

    pub fn push_frame(
        &mut self,
        now: LocalTime,
        header: FrameHeader,
        data: Bytes,
        activity: ScreenActivity,
        send_deadline: LocalTime,
        excess_loss_rate: f64,
    ) -> Result<(), FrameError> {
        FrameError::check_length(&data, MAX_FRAME_BYTES)?;
        self.remove_superseded_frames(now);
        let mut frame = QueuedFrame {
            header,
            activity,
            queue_time: now,
            send_deadline: send_deadline.clamp(now + MIN_LIFETIME, now + MAX_LIFETIME),
            sent_count: 0,
            sent_time: now,
            protection_count: 0,
            repair_count: 0,
            first_sequence: self.next_sequence,
            symbol_bytes: self.symbol_bytes,
            symbols: header.encode_symbols(&data, self.symbol_bytes),
            data,
        };
        frame.protection_count = count_protection(&frame, excess_loss_rate);
        self.check_chain(now, &frame)?;
        let end_sequence = frame.get_sequences().end;
        let oldest = self.frames.front().unwrap_or(&frame);
        if end_sequence - oldest.first_sequence > MAX_WINDOW_SPAN as u64 {
            return Err(FrameError::QueueFull);
        }
        self.next_sequence = end_sequence;
        self.frames.push_back(frame);
        Ok(())
    }

    /// Checks that receivers can obtain the chain of `frame`, and requests a keyframe if they
    /// cannot or if the chain is getting long.
    fn check_chain(&mut self, now: LocalTime, frame: &QueuedFrame) -> Result<(), FrameError> {
        if frame.is_keyframe() {
            return Ok(());
        }
        let keyframe_position = self.find_newest_keyframe();
        let reference_position = self.find_reference(&frame.header, self.frames.len());
        let positions = keyframe_position.zip(reference_position);
        let Some((keyframe_position, _)) = positions.filter(|&(keyframe, reference)| {
            keyframe <= reference && !self.frames[reference].header.is_discardable
        }) else {
            self.request_keyframe(now);
            return Err(FrameError::MissingReference);
        };
        let keyframe_sequences = self.frames[keyframe_position].get_sequences();
        let end_sequence = frame.get_sequences().end;
        if end_sequence - keyframe_sequences.start > MAX_CHAIN_SPAN {
            self.request_keyframe(now);
            return Err(FrameError::ChainTooLong);
        }
        if end_sequence - keyframe_sequences.end > KEYFRAME_REQUEST_SPAN {
            self.request_keyframe(now);
        }
        Ok(())
    }

    pub fn request_keyframe(&mut self, now: LocalTime) {
        let previous_time = self.keyframe_request_time;
        if previous_time.is_none_or(|time| now - time >= KEYFRAME_REQUEST_INTERVAL) {
            self.keyframe_request_time = Some(now);
            self.has_keyframe_request = true;
        }
    }

    pub fn take_keyframe_request(&mut self) -> bool {
        std::mem::take(&mut self.has_keyframe_request)
    }

    /// Removes the frames that precede a keyframe and are past their deadline, a whole group of
    /// pictures at a time.
    pub fn remove_superseded_frames(&mut self, now: LocalTime) {
        let is_boundary = |&position: &usize| {
            self.frames[position].is_keyframe() && self.frames[position - 1].send_deadline < now
        };
        let end = self
            .find_pinned_frame()
            .map_or(self.frames.len(), |position| position + 1);
        if let Some(position) = (1..end).rfind(is_boundary) {
            self.frames.drain(..position);
        }
    }

    pub fn find_pinned_frame(&self) -> Option<usize> {
        let index = self.pinned_index?;
        self.frames
            .iter()
            .position(|frame| frame.header.index == index)
    }

    pub fn find_newest_keyframe(&self) -> Option<usize> {
        self.frames.iter().rposition(QueuedFrame::is_keyframe)
    }

    /// Returns whether `header` is that of a keyframe, or references a retained frame.
    pub fn has_reference(&self, header: &FrameHeader) -> bool {
        header.reference_distance == 0 || self.find_reference(header, self.frames.len()).is_some()
    }

    /// Returns the position, before `end`, of the frame that `header` references.
    fn find_reference(&self, header: &FrameHeader, end: usize) -> Option<usize> {
        let index = header.get_reference_index()?;
        (0..end).rfind(|&position| self.frames[position].header.index == index)
    }

    /// Iterates from the frame at `position` back through its references to the keyframe.
    pub fn get_chain(&self, position: usize) -> impl Iterator<Item = &QueuedFrame> {
        self.get_chain_positions(position)
            .map(|position| &self.frames[position])
    }

    /// Iterates over the positions of the frames of [`Self::get_chain`].
    pub fn get_chain_positions(&self, position: usize) -> impl Iterator<Item = usize> {
        iter::successors(Some(position), |&position| {
            self.find_reference(&self.frames[position].header, position)
        })
    }

    /// Iterates over the source symbols in `sequences`, which starts at the start of a frame.
    pub fn get_symbols(&self, sequences: Range<u64>) -> impl Iterator<Item = (u64, &[u8])> {
        let frames = &self.frames;
        let position = frames.partition_point(|frame| frame.first_sequence < sequences.start);
        let symbols = frames.range(position..).flat_map(QueuedFrame::get_symbols);
        symbols.take_while(move |&(sequence, _)| sequence < sequences.end)
    }
}
