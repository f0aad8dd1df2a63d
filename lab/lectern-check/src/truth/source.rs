//! One stream of one grant, as its sender was fed it.

use std::ops::Range;

use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_types::{FrameIndex, GrantId, MediaKind};

use super::placeholder::Placeholders;
use super::{Frame, Process, Sender};
use crate::time_set::{FOREVER, Span, TimeSet};

/// The longest interval between the changes of a moving screen.
const MAX_MOTION_INTERVAL: Micros = 250 * MILLISECOND;

/// One stream of one grant.
#[derive(Debug)]
pub struct Source {
    pub kind: MediaKind,
    /// The instants at which its user had requested it, while the grant was held and no other grant
    /// was the slot's holder.
    pub active: TimeSet,
    /// The outages at the sending end.
    pub outages: TimeSet,
    /// The instants at which the slot may have had no room for a frame. Only video has any.
    pub saturated: TimeSet,
    /// The accepted frames in index order.
    pub frames: Vec<Frame>,
    /// The capture times of every audio or video frame, or of every screen change, sent or not.
    pub capture_times: Vec<Micros>,
    /// Those of its process. Only a screen has any.
    pub placeholders: Placeholders,
}

impl Source {
    pub fn new(
        grant: GrantId,
        kind: MediaKind,
        held: &Span,
        process: &Process,
        sender: &mut Sender,
    ) -> Self {
        let frames = sender.frames.remove(&(grant, kind)).unwrap_or_default();
        let times = match kind {
            MediaKind::Screen => &sender.screen_changes,
            MediaKind::Audio | MediaKind::Video => &sender.capture_times[kind as usize],
        };
        let start = frames
            .first()
            .map_or(held.start, |frame| frame.capture_time.min(held.start));
        Self {
            kind,
            active: process.find_source_request_times(kind, held),
            capture_times: times[find_index_range(times, &(start..held.end))].to_vec(),
            frames,
            placeholders: match kind {
                MediaKind::Screen => sender.placeholders.clone(),
                MediaKind::Audio | MediaKind::Video => Placeholders::default(),
            },
            outages: TimeSet::default(),
            saturated: TimeSet::default(),
        }
    }

    pub fn add_outages(&mut self, outages: &TimeSet) {
        self.outages = &self.outages | outages;
    }

    /// Returns whether the sender left out the frame of `capture_time` while its slot was saturated.
    pub fn is_over_capacity(&self, capture_time: Micros) -> bool {
        let search = || {
            self.frames
                .binary_search_by_key(&capture_time, |frame| frame.capture_time)
        };
        self.saturated.contains(capture_time) && search().is_err()
    }

    /// Returns the instants at which a screen is moving, which it must do for over 1 s.
    pub fn find_motion_times(&self) -> TimeSet {
        let mut changing = TimeSet::default();
        for &time in &self.capture_times {
            changing.push_span(time..time + 1, MAX_MOTION_INTERVAL);
        }
        changing.select_longer_than(SECOND)
    }

    /// Returns the frame that the sender numbered `index`.
    #[inline]
    pub fn find_frame(&self, index: FrameIndex) -> Option<&Frame> {
        let first_index = self.frames.first()?.index;
        let get_offset = |index: FrameIndex| index.0.wrapping_sub(first_index.0) as usize;
        self.frames
            .get(get_offset(index))
            .filter(|frame| frame.index == index)
            .or_else(|| {
                let offset = self
                    .frames
                    .binary_search_by_key(&get_offset(index), |frame| get_offset(frame.index));
                offset.ok().map(|offset| &self.frames[offset])
            })
    }

    /// Returns the size of `frame` and of the frames that decoding it requires, apart from `shown` and
    /// earlier ones.
    pub fn count_chain_bytes(&self, frame: &Frame, shown: Option<&Frame>) -> u64 {
        let chain = std::iter::successors(Some(frame), |frame| {
            let distance = Some(frame.reference_distance).filter(|&distance| distance > 0)?;
            self.find_frame(FrameIndex(frame.index.0.wrapping_sub(distance.into())))
        });
        let is_new =
            |frame: &&Frame| shown.is_none_or(|shown| frame.capture_time > shown.capture_time);
        chain
            .take_while(is_new)
            .map(|frame| u64::from(frame.byte_count))
            .sum()
    }

    /// Returns the first frame that was captured at or after `time`. Of a page, that is its preview.
    pub fn find_frame_from(&self, time: Micros) -> Option<&Frame> {
        let index = (self.frames).partition_point(|frame| frame.capture_time < time);
        self.frames.get(index)
    }

    /// Returns the first frame that shows the screen of `time`, or a later one.
    pub fn find_current_frame(&self, time: Micros) -> Option<&Frame> {
        let index = (self.frames).partition_point(|frame| frame.capture_time <= time);
        let newest = self.frames.get(index.saturating_sub(1))?;
        self.find_frame_from(newest.capture_time)
    }

    /// Returns the capture times inside `window`.
    pub fn find_captures(&self, window: &Span) -> &[Micros] {
        &self.capture_times[find_index_range(&self.capture_times, window)]
    }

    /// Returns whether the screen frame `frame` stands for a page that was not ready.
    pub fn is_placeholder(&self, frame: &Frame) -> bool {
        self.placeholders
            .find_placeholder(frame.capture_time)
            .is_some()
    }

    /// Returns when the picture of the screen frame `frame` left the sender's screen.
    pub fn find_replacement_time(&self, frame: &Frame) -> Micros {
        let placeholder = self.placeholders.find_placeholder(frame.capture_time);
        self.find_captures(&(frame.capture_time + 1..FOREVER))
            .first()
            .copied()
            .unwrap_or(FOREVER)
            .min(placeholder.map_or(FOREVER, |placeholder| placeholder.replacement_time))
    }
}

fn find_index_range(sorted_times: &[Micros], window: &Span) -> Range<usize> {
    let start = sorted_times.partition_point(|&time| time < window.start);
    start
        ..sorted_times
            .partition_point(|&time| time < window.end)
            .max(start)
}
