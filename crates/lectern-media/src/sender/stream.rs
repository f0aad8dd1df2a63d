//! The video or screen frames that are still sent or repaired, and their references.

use std::collections::VecDeque;
use std::iter;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lectern_fec::MAX_WINDOW_SPAN;
use lectern_types::{ContentClass, FrameIndex, LocalTime};
use lectern_wire::media::{FrameHeader, SYMBOL_BYTES};

use super::frame::QueuedFrame;
use super::recovery::RecoveryTracker;
use crate::error::MAX_CHAIN_SPAN;
use crate::{FrameError, MAX_FRAME_BYTES};

/// Source symbols after a keyframe at which the next one is requested, to bound the join time.
const KEYFRAME_REQUEST_SPAN: u64 = 300;
/// The longest chain that gives a joiner two keyframes within 3 s, so that a fade may take one.
const MAX_UNREPAIRED_CHAIN_AGE: Duration = Duration::from_millis(1350);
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
    /// Stays empty for video.
    pub recovery: RecoveryTracker,
    /// The repair symbols over video since its newest keyframe was queued. Stays 0 for the screen.
    pub chain_repair_count: usize,
    /// The sequence number at which the source started.
    start_sequence: u64,
    pub next_sequence: u64,
    /// The time between the two newest keyframes.
    keyframe_interval: Duration,
    has_keyframe_request: bool,
    keyframe_request_time: Option<LocalTime>,
}

impl StreamQueue {
    pub fn new(first_sequence: u64) -> Self {
        Self {
            frames: VecDeque::new(),
            pinned_index: None,
            symbol_bytes: SYMBOL_BYTES,
            recovery: RecoveryTracker::default(),
            chain_repair_count: 0,
            start_sequence: first_sequence,
            next_sequence: first_sequence,
            keyframe_interval: Duration::MAX,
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
            (frame.queue_time, frame.capture_time, frame.change_time) = (now, now, None);
            frame.send_deadline = match (frame.sent_count, frame.is_keyframe()) {
                (1.., _) => now + MAX_LIFETIME,
                (0, true) => now + MIN_LIFETIME,
                (0, false) => now,
            };
        }
    }

    /// Cuts the newest keyframe and its successors into new symbols, and sends them again.
    pub fn set_symbol_bytes(&mut self, now: LocalTime, symbol_bytes: usize) {
        let keyframe_index = self.find_newest_keyframe().unwrap_or_default();
        let frames = self.frames.split_off(keyframe_index);
        self.symbol_bytes = symbol_bytes;
        self.clear();
        for QueuedFrame {
            header,
            data,
            content_class,
            capture_time,
            send_deadline,
            ..
        } in frames
        {
            // A chain that has become too long ends with a keyframe request.
            if self
                .push_frame(
                    now,
                    header,
                    data,
                    content_class,
                    capture_time,
                    send_deadline,
                )
                .is_err()
            {
                break;
            }
        }
    }

    pub fn push_frame(
        &mut self,
        now: LocalTime,
        header: FrameHeader,
        data: Bytes,
        content_class: Option<ContentClass>,
        capture_time: LocalTime,
        send_deadline: LocalTime,
    ) -> Result<(), FrameError> {
        FrameError::check_length(&data, MAX_FRAME_BYTES)?;
        self.remove_superseded_frames(now);
        let frame = QueuedFrame {
            header,
            content_class,
            capture_time,
            change_time: None,
            queue_time: now,
            send_deadline: send_deadline.clamp(now + MIN_LIFETIME, now + MAX_LIFETIME),
            sent_count: 0,
            sent_time: now,
            initial_repair_count: 0,
            repeat_count: 0,
            repair_count: 0,
            first_sequence: self.next_sequence,
            symbol_bytes: self.symbol_bytes,
            symbols: header.encode_symbols(&data, self.symbol_bytes),
            data,
        };
        self.check_chain(now, &frame)?;
        let end_sequence = frame.get_sequences().end;
        let oldest = self.frames.front().unwrap_or(&frame);
        if end_sequence - oldest.first_sequence > MAX_WINDOW_SPAN as u64 {
            return Err(FrameError::QueueFull);
        }
        if frame.is_keyframe() {
            self.keyframe_interval = self.get_chain_age(now);
            self.chain_repair_count = 0;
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
        let keyframe_index = self.find_newest_keyframe();
        let reference_index = self.find_reference(&frame.header, self.frames.len());
        let indices = keyframe_index.zip(reference_index);
        let Some((keyframe_index, _)) = indices.filter(|&(keyframe, reference)| {
            keyframe <= reference && !self.frames[reference].header.is_discardable
        }) else {
            self.request_keyframe(now);
            return Err(FrameError::MissingReference);
        };
        let keyframe_sequences = self.frames[keyframe_index].get_sequences();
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

    /// Requests a keyframe if the chain is long and has had less repair than source symbols. A
    /// joiner could not solve for such a chain in time.
    pub fn limit_join_time(&mut self, now: LocalTime) {
        if self.get_chain_age(now) > MAX_UNREPAIRED_CHAIN_AGE
            && self.chain_repair_count < self.count_chain_symbols()
        {
            self.request_keyframe(now);
        }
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
        let is_boundary = |&index: &usize| {
            self.frames[index].is_keyframe() && self.frames[index - 1].send_deadline < now
        };
        let end = self
            .find_pinned_frame()
            .map_or(self.frames.len(), |index| index + 1);
        if let Some(index) = (1..end).rfind(is_boundary) {
            self.frames.drain(..index);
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

    pub fn find_newest_sent(&self) -> Option<usize> {
        self.frames.iter().rposition(QueuedFrame::is_sent)
    }

    /// Returns the index of the newest frame that had been sent at `time`.
    pub fn find_sent_by(&self, time: LocalTime) -> Option<usize> {
        self.frames
            .iter()
            .rposition(|frame| frame.is_sent() && frame.sent_time <= time)
    }

    /// Returns how long the oldest unsent frame has waited, plus the time that all of them take.
    pub fn get_backlog(&self, now: LocalTime, packet_interval: Duration) -> Duration {
        let mut frames = self
            .frames
            .iter()
            .filter(|frame| !frame.is_sent())
            .peekable();
        let wait = frames
            .peek()
            .map_or(Duration::ZERO, |frame| now - frame.queue_time);
        let symbol_count: usize = frames.map(|frame| frame.count_pending_packets(0)).sum();
        wait + packet_interval * symbol_count as u32
    }

    /// Returns the time since the newest keyframe was queued.
    pub fn get_chain_age(&self, now: LocalTime) -> Duration {
        self.find_newest_keyframe()
            .map_or(Duration::MAX, |index| now - self.frames[index].queue_time)
    }

    /// Returns the duration of the current chain or of the previous one, whichever is longer.
    pub fn get_keyframe_interval(&self, now: LocalTime) -> Duration {
        self.keyframe_interval.max(self.get_chain_age(now))
    }

    /// Returns when the source's first frame was sent, while it is retained.
    pub fn get_start_time(&self) -> Option<LocalTime> {
        let frame = self.frames.front()?;
        (frame.first_sequence == self.start_sequence && frame.is_sent()).then_some(frame.sent_time)
    }

    /// Returns the source symbols of the newest keyframe.
    pub fn count_keyframe_symbols(&self) -> usize {
        self.find_newest_keyframe()
            .map_or(0, |index| self.frames[index].get_symbol_count())
    }

    /// Returns the source symbols from the newest keyframe on.
    fn count_chain_symbols(&self) -> usize {
        self.find_newest_keyframe().map_or(0, |index| {
            (self.next_sequence - self.frames[index].first_sequence) as usize
        })
    }

    /// Returns the source symbols from the newest keyframe on that were sent in `period`.
    pub fn count_symbols_sent_in(&self, period: Range<LocalTime>) -> usize {
        let frames = self
            .frames
            .range(self.find_newest_keyframe().unwrap_or_default()..);
        frames
            .filter(|frame| period.contains(&frame.sent_time))
            .map(|frame| frame.sent_count)
            .sum()
    }

    /// Returns whether `header` is that of a keyframe, or references a retained frame.
    pub fn has_reference(&self, header: &FrameHeader) -> bool {
        header.reference_distance == 0 || self.find_reference(header, self.frames.len()).is_some()
    }

    /// Returns the index, before `end`, of the frame that `header` references.
    fn find_reference(&self, header: &FrameHeader, end: usize) -> Option<usize> {
        let reference_index = header.get_reference_index()?;
        (0..end).rfind(|&index| self.frames[index].header.index == reference_index)
    }

    /// Iterates from the frame at `index` back through its references to the keyframe.
    pub fn get_chain(&self, index: usize) -> impl Iterator<Item = &QueuedFrame> {
        self.get_chain_indices(index)
            .map(|index| &self.frames[index])
    }

    /// Iterates over the indices of the frames of [`Self::get_chain`].
    pub fn get_chain_indices(&self, index: usize) -> impl Iterator<Item = usize> {
        iter::successors(Some(index), |&index| {
            self.find_reference(&self.frames[index].header, index)
        })
    }

    /// Iterates over the source symbols in `sequences`, which starts at the start of a frame.
    pub fn get_symbols(&self, sequences: Range<u64>) -> impl Iterator<Item = (u64, &[u8])> {
        let frames = &self.frames;
        let index = frames.partition_point(|frame| frame.first_sequence < sequences.start);
        let symbols = frames.range(index..).flat_map(QueuedFrame::get_symbols);
        symbols.take_while(move |&(sequence, _)| sequence < sequences.end)
    }
}
