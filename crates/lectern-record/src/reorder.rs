//! Puts audio that was repaired too late to play back in its order.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{FrameIndex, LocalTime, MediaKind, OutputFrame};

/// The age up to which a missing audio frame may still be repaired. With the interval between
/// writes, it stays under the 2 s that a power cut may cost.
pub(crate) const MAX_REPAIR_AGE: Duration = Duration::from_millis(1400);

/// The frames of one grant, with their output times. All of them wait behind a gap in the audio,
/// so that the tracks stay interleaved. Without a gap nothing waits.
#[derive(Default)]
pub(crate) struct ReorderQueue {
    entries: VecDeque<(LocalTime, OutputFrame)>,
    /// The index of the last audio frame that left the queue.
    last_audio_index: Option<FrameIndex>,
}

impl ReorderQueue {
    pub(crate) fn push_frame(&mut self, output_time: LocalTime, frame: OutputFrame) {
        self.entries.push_back((output_time, frame));
    }

    /// Inserts an audio `frame` that was not played, unless it is queued or its position has left the queue.
    pub(crate) fn insert_late_frame(&mut self, output_time: LocalTime, frame: OutputFrame) {
        let is_later = |index: FrameIndex| index.0.wrapping_sub(frame.index.0) as i32 >= 0;
        if !self.last_audio_index.is_some_and(is_later) {
            let queue_index = (self.iter_frames())
                .position(|queued| queued.kind == MediaKind::Audio && is_later(queued.index));
            if queue_index.is_some_and(|index| self.entries[index].1.index == frame.index) {
                return;
            }
            self.entries.insert(
                queue_index.unwrap_or(self.entries.len()),
                (output_time, frame),
            );
        }
    }

    /// Removes the next frame, unless it waits for a repair at `now`. With `None` it never waits.
    pub(crate) fn pop_frame(&mut self, now: Option<LocalTime>) -> Option<(LocalTime, OutputFrame)> {
        let (_, frame) = self.entries.front()?;
        if frame.kind == MediaKind::Audio {
            let follows_gap = (self.last_audio_index)
                .is_some_and(|index| index.0.wrapping_add(1) != frame.index.0);
            if follows_gap && now.is_some_and(|now| now < frame.capture_time + MAX_REPAIR_AGE) {
                return None;
            }
            self.last_audio_index = Some(frame.index);
        }
        self.entries.pop_front()
    }

    pub(crate) fn find_oldest_output_time(&self) -> Option<LocalTime> {
        self.entries.iter().map(|(time, _)| *time).min()
    }

    pub(crate) fn iter_frames(&self) -> impl Iterator<Item = &OutputFrame> {
        self.entries.iter().map(|(_, frame)| frame)
    }
}
