//! Orders audio frames and hands each over before its deadline, or not at all.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use lectern_types::{
    FrameIndex, GrantId, LocalTime, MediaKind, OutputFrame, PictureCodec, SceneId,
};
use lectern_wire::media::AudioEntry;

use super::PLAYOUT_MARGIN;
use super::arena::FrameArena;
use super::clock::{SenderClock, SenderTime};

/// A frame that is closer than this to its deadline is dropped.
const HANDOVER_MARGIN: Duration = Duration::from_millis(3);
/// How late a sleeping reader may wake. It is less than the time from a frame's output to its drop.
const WAKE_LATENCY: Duration = Duration::from_millis(7);
/// A frame that may be this close to its deadline no longer waits for a missing predecessor.
const REORDER_MARGIN: Duration = Duration::from_millis(12);
/// The clock uncertainty up to which a frame at its nominal output time is not dropped.
const NOMINAL_UNCERTAINTY: Duration = Duration::from_millis(24);
/// The most by which one packet lowers the uncertainty of the schedule. The clock's swings with each
/// burst of a modem, and a rise would drop the frames that are nearly due.
const UNCERTAINTY_DECAY: Duration = Duration::from_micros(250);
/// The most uncertainty that outlasts its cause. More would take minutes to decay, during which
/// frames would be output on arrival and no repeat would be in time.
const MAX_RETAINED_UNCERTAINTY: Duration = Duration::from_millis(130);
const MAX_BUFFERED_FRAME_COUNT: usize = 2048;
/// The most missing frames that are still awaited for a recording. They outlast a sender's repair.
const MAX_MISSING_FRAME_COUNT: usize = 512;
const ARENA_BLOCK_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
struct BufferedFrame {
    index: FrameIndex,
    capture_time: SenderTime,
    rtp_timestamp: u32,
    data: Bytes,
}

#[derive(Debug)]
pub(super) struct AudioPlayout {
    grant: GrantId,
    playout_delay: Duration,
    /// The clock uncertainty for which the output is scheduled.
    uncertainty: Duration,
    /// Time by which a frame without a missing predecessor is output earlier still.
    pub lookahead: Duration,
    /// Older frames are not played.
    pub min_capture_time: Option<LocalTime>,
    /// Frames in index order, all after `previous_index`.
    frames: VecDeque<BufferedFrame>,
    arena: FrameArena<ARENA_BLOCK_BYTES>,
    /// The newest frame that was played or dropped.
    previous_index: Option<FrameIndex>,
    /// The frames before `previous_index` that have not arrived, in index order.
    missing_indices: VecDeque<FrameIndex>,
    /// Frames that were too late to play.
    late_frames: VecDeque<BufferedFrame>,
    /// The output time of the first frame.
    pub due_time: Option<SenderTime>,
}

/// Returns the signed distance from `earlier` to `later`.
fn get_distance(later: FrameIndex, earlier: FrameIndex) -> i32 {
    later.0.wrapping_sub(earlier.0) as i32
}

impl AudioPlayout {
    pub fn new(grant: GrantId, playout_delay: Duration) -> Self {
        Self {
            grant,
            playout_delay,
            uncertainty: Duration::ZERO,
            lookahead: Duration::ZERO,
            min_capture_time: None,
            frames: VecDeque::new(),
            arena: FrameArena::default(),
            previous_index: None,
            missing_indices: VecDeque::new(),
            late_frames: VecDeque::new(),
            due_time: None,
        }
    }

    pub fn set_playout_delay(&mut self, playout_delay: Duration) {
        self.playout_delay = playout_delay;
        self.due_time = self.compute_due_time();
    }

    /// Advances the output so that a clock `uncertainty` does not drop frames that arrive early.
    pub fn set_uncertainty(&mut self, uncertainty: Duration) {
        let retained_uncertainty = self.uncertainty.min(MAX_RETAINED_UNCERTAINTY);
        self.uncertainty = uncertainty.max(retained_uncertainty.saturating_sub(UNCERTAINTY_DECAY));
        self.due_time = self.compute_due_time();
    }

    /// Returns the frame's data if this is its first copy.
    pub fn add_entry(&mut self, send_time: SenderTime, entry: &AudioEntry<'_>) -> Option<Bytes> {
        let is_finished = |previous| get_distance(entry.index, previous) <= 0;
        if self.previous_index.is_some_and(is_finished) {
            let compare_index = |&index: &FrameIndex| get_distance(index, entry.index).cmp(&0);
            let position = self.missing_indices.binary_search_by(compare_index).ok()?;
            self.missing_indices.remove(position);
            let frame = self.copy_entry(send_time, entry);
            let data = frame.data.clone();
            self.add_late_frame(frame);
            return Some(data);
        }
        if self.frames.len() == MAX_BUFFERED_FRAME_COUNT {
            return None;
        }
        // Without gaps, the distance from the first frame locates a repeat with no search.
        let offset = self
            .frames
            .front()
            .map_or(0, |first| get_distance(entry.index, first.index));
        if self
            .frames
            .get(offset as usize)
            .is_some_and(|frame| frame.index == entry.index)
        {
            return None;
        }
        let compare_index = |frame: &BufferedFrame| get_distance(frame.index, entry.index).cmp(&0);
        let position = self.frames.binary_search_by(compare_index).err()?;
        let frame = self.copy_entry(send_time, entry);
        let data = frame.data.clone();
        self.frames.insert(position, frame);
        self.due_time = self.compute_due_time();
        Some(data)
    }

    fn copy_entry(&mut self, send_time: SenderTime, entry: &AudioEntry<'_>) -> BufferedFrame {
        let data = self.arena.start_frame(entry.data.len());
        data.extend_from_slice(entry.data);
        BufferedFrame {
            index: entry.index,
            capture_time: send_time.subtract_ticks(entry.age_ticks),
            rtp_timestamp: entry.rtp_timestamp,
            data: data.split().freeze(),
        }
    }

    fn add_late_frame(&mut self, frame: BufferedFrame) {
        if self.late_frames.len() < MAX_BUFFERED_FRAME_COUNT {
            self.late_frames.push_back(frame);
        }
    }

    /// Makes `index` the newest finished frame, and records the frames that it passes as missing.
    fn advance_to(&mut self, index: FrameIndex) {
        let distance = get_distance(index, self.previous_index.replace(index).unwrap_or(index));
        for offset in (1..distance.min(MAX_MISSING_FRAME_COUNT as i32)).rev() {
            if self.missing_indices.len() == MAX_MISSING_FRAME_COUNT {
                self.missing_indices.pop_front();
            }
            self.missing_indices
                .push_back(FrameIndex(index.0.wrapping_sub(offset as u32)));
        }
    }

    /// Returns whether the first buffered frame waits for a missing one.
    pub fn is_after_gap(&self) -> bool {
        let pair = self.frames.front().zip(self.previous_index);
        pair.is_some_and(|(frame, previous)| get_distance(frame.index, previous) > 1)
    }

    pub fn get_wake_time(&self) -> Option<SenderTime> {
        let margin = HANDOVER_MARGIN + WAKE_LATENCY + self.uncertainty;
        let capture_time = self.frames.front()?.capture_time;
        Some(capture_time.add_duration(self.playout_delay.saturating_sub(margin)))
    }

    fn compute_due_time(&self) -> Option<SenderTime> {
        let frame = self.frames.front()?;
        let margin = if self.is_after_gap() {
            REORDER_MARGIN + self.uncertainty
        } else {
            PLAYOUT_MARGIN + self.lookahead + self.uncertainty.saturating_sub(NOMINAL_UNCERTAINTY)
        };
        Some(
            frame
                .capture_time
                .add_duration(self.playout_delay.saturating_sub(margin)),
        )
    }

    pub fn poll_frame(&mut self, now: LocalTime, clock: &SenderClock) -> Option<OutputFrame> {
        while clock.convert_time(self.due_time?) <= now {
            let frame = self.frames.pop_front()?;
            self.advance_to(frame.index);
            self.due_time = self.compute_due_time();
            let capture_time = clock.convert_time(frame.capture_time);
            if now + HANDOVER_MARGIN + clock.get_uncertainty() <= capture_time + self.playout_delay
                && Some(capture_time) >= self.min_capture_time
            {
                return Some(self.build_output(frame, clock));
            }
            self.add_late_frame(frame);
        }
        None
    }

    #[inline]
    pub fn poll_late_frame(&mut self, clock: &SenderClock) -> Option<OutputFrame> {
        let frame = self.late_frames.pop_front()?;
        Some(self.build_output(frame, clock))
    }

    pub fn find_buffered_frame(
        &self,
        previous: Option<FrameIndex>,
        clock: &SenderClock,
    ) -> Option<OutputFrame> {
        let is_earlier = |frame: &BufferedFrame| {
            previous.is_some_and(|index| get_distance(frame.index, index) <= 0)
        };
        let frame = self.frames.get(self.frames.partition_point(is_earlier))?;
        Some(self.build_output(frame.clone(), clock))
    }

    fn build_output(&self, frame: BufferedFrame, clock: &SenderClock) -> OutputFrame {
        OutputFrame {
            grant: self.grant,
            kind: MediaKind::Audio,
            index: frame.index,
            capture_time: clock.convert_time(frame.capture_time),
            rtp_timestamp: frame.rtp_timestamp,
            reference_distance: 0,
            scene: SceneId::default(),
            codec: PictureCodec::default(),
            data: frame.data,
        }
    }
}
