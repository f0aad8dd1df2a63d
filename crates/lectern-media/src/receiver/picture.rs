//! Outputs video or screen frames in capture order, each after its whole reference chain.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use lectern_fec::MAX_WINDOW_SPAN;
use lectern_types::limits::LIP_SYNC_LIMIT;
use lectern_types::{FrameIndex, GrantId, LocalTime, MediaKind, OutputFrame, PagePosition};

use super::PLAYOUT_MARGIN;
use super::assembly::AssembledFrame;
use super::clock::{SenderClock, SenderTime};

/// Time after the arrival of a frame's newest packet at which a late frame counts as stale.
const CONFIRMATION_LIFETIME: Duration = Duration::from_millis(500);
/// Time from the newest output frame's capture after which a picture counts as still.
const STILL_DURATION: Duration = Duration::from_millis(500);
/// Time without new symbols after which the next one starts a change. It exceeds a usual fade.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_millis(300);
/// Time after the start of a change from which its delay no longer depends on prompt reading.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct BufferedFrame {
    frame: AssembledFrame,
    capture_time: SenderTime,
    /// Send time of the newest packet which showed that the sender still offers this frame.
    /// `None` marks a stale frame, which is output only as a reference of a frame that is not.
    confirmation_time: Option<SenderTime>,
    /// Whether each frame of the reference chain is either output or buffered.
    is_decodable: bool,
}

#[derive(Debug)]
pub(super) struct PicturePlayout {
    grant: GrantId,
    pub kind: MediaKind,
    playout_delay: Duration,
    /// Complete frames after the newest output frame, in sequence order.
    frames: VecDeque<BufferedFrame>,
    /// Position of the first frame that is decodable and not stale.
    next_position: Option<usize>,
    /// The output time of the frame at `next_position`.
    pub due_time: Option<SenderTime>,
    has_stale_frames: bool,
    /// Index and end sequence number of the newest output frame.
    previous: Option<(FrameIndex, u64)>,
    /// Capture time of the newest output frame.
    previous_capture_time: Option<SenderTime>,
    /// The page that the newest output frame shows.
    pub page: Option<PagePosition>,
    /// The reference frames that were output since the newest keyframe.
    reference_indices: VecDeque<FrameIndex>,
    /// The highest end sequence number of any packet, and the newest send time of such a packet.
    newest_packet: (u64, SenderTime),
    /// The send time of the first packet with the end sequence number of `newest_packet`.
    extension_time: Option<SenderTime>,
    /// The newest `extension_time` that followed the previous one by [`MIN_CHANGE_INTERVAL`].
    change_time: SenderTime,
    /// When the newest output frame was last known to be the sender's newest frame.
    pub current_time: Option<SenderTime>,
    /// The newest time at which the source is known to have been off.
    withdrawal_time: Option<SenderTime>,
    /// The highest end sequence number of a packet that was sent before `withdrawal_time`.
    withdrawn_end_sequence: u64,
}

impl PicturePlayout {
    pub fn new(grant: GrantId, kind: MediaKind, playout_delay: Duration) -> Self {
        Self {
            grant,
            kind,
            playout_delay,
            frames: VecDeque::new(),
            next_position: None,
            due_time: None,
            has_stale_frames: false,
            previous: None,
            previous_capture_time: None,
            page: None,
            reference_indices: VecDeque::new(),
            newest_packet: Default::default(),
            extension_time: None,
            change_time: SenderTime::default(),
            current_time: None,
            withdrawal_time: None,
            withdrawn_end_sequence: 0,
        }
    }

    pub fn set_playout_delay(&mut self, playout_delay: Duration) {
        self.playout_delay = playout_delay;
        self.due_time = self.compute_due_time();
    }

    /// Forgets the output frames as references.
    pub fn restart_chain(&mut self) {
        self.reference_indices.clear();
        self.update_frames();
    }

    /// Buffers a frame that the packet sent at `send_time` completed.
    pub fn add_frame(&mut self, frame: AssembledFrame, send_time: SenderTime) {
        let sequences = frame.sequences.clone();
        // A page's preview and its full frame have the same sequence numbers.
        if self.previous.is_some_and(|(_, end)| sequences.end < end) {
            return;
        }
        // A sender that changes its symbol length sends its frames again.
        let index = frame.header.index;
        self.frames
            .retain(|buffered| buffered.frame.header.index != index);
        if let Some((previous_index, end)) = &mut self.previous
            && index.0.wrapping_sub(previous_index.0) as i32 <= 0
        {
            if index == *previous_index {
                *end = sequences.end;
            }
            return self.update_frames();
        }
        let expired_count = self.count_frames_before(sequences.end - MAX_WINDOW_SPAN as u64);
        self.frames.drain(..expired_count);
        let position = self.count_frames_before(sequences.end);
        let buffered = BufferedFrame {
            capture_time: send_time.unwrap_earlier(frame.header.capture_time),
            frame,
            confirmation_time: Some(send_time),
            is_decodable: false,
        };
        self.frames.insert(position, buffered);
        self.update_frames();
    }

    /// Confirms the frames that are at least as new as a packet that ends at `end_sequence`.
    pub fn confirm_frames(&mut self, end_sequence: u64, send_time: SenderTime) {
        if end_sequence > self.newest_packet.0
            && self.extension_time.replace(send_time)
                < Some(send_time.subtract_age(MIN_CHANGE_INTERVAL))
        {
            self.change_time = send_time;
        }
        self.newest_packet = self.newest_packet.max((end_sequence, send_time));
        self.update_withdrawn_frames();
        self.update_current_time();
        let is_confirmed = |buffered: &BufferedFrame| end_sequence <= buffered.frame.sequences.end;
        if self.has_stale_frames && self.frames.back().is_some_and(is_confirmed) {
            for buffered in self
                .frames
                .iter_mut()
                .filter(|buffered| is_confirmed(buffered))
            {
                buffered.confirmation_time = Some(send_time);
            }
            self.update_frames();
        }
    }

    /// Records that the source was off at `time`.
    pub fn withdraw_source(&mut self, time: SenderTime) {
        self.withdrawal_time = self.withdrawal_time.max(Some(time));
        self.update_withdrawn_frames();
    }

    /// Returns whether the source was switched off after the newest output frame was sent.
    pub fn is_withdrawn(&self) -> bool {
        self.previous
            .is_some_and(|(_, end)| end <= self.withdrawn_end_sequence)
    }

    /// Returns whether a packet has covered symbols beyond the newest output frame.
    fn is_frame_incomplete(&self) -> bool {
        self.previous.map_or(0, |(_, end)| end) < self.newest_packet.0
    }

    /// Returns whether a still picture has recently begun to change, and its frame is incomplete.
    /// That is false for a moving picture that loss has stalled, or whose sender has long been silent.
    pub fn is_changing(&self, now: LocalTime, clock: &SenderClock) -> bool {
        self.is_frame_incomplete()
            && self.is_still()
            && now <= clock.convert_time(self.change_time) + clock.channel_delay + CHANGE_TIMEOUT
    }

    /// Returns whether no recently captured frame has been output.
    fn is_still(&self) -> bool {
        let threshold = self.newest_packet.1.subtract_age(STILL_DURATION);
        self.previous_capture_time
            .is_none_or(|time| time < threshold)
    }

    /// Returns the output time of the next frame. The screen is due at once. Video is due with its
    /// audio, or near its own deadline while an earlier frame may still be repaired.
    fn compute_due_time(&self) -> Option<SenderTime> {
        let position = self.next_position?;
        let buffered = &self.frames[position];
        let is_after_gap = self.previous.is_some_and(|(previous, _)| {
            buffered.frame.header.index.0.wrapping_sub(previous.0) as usize > position + 1
        });
        let nominal_delay = self.playout_delay.saturating_sub(PLAYOUT_MARGIN);
        Some(buffered.capture_time.add_duration(match self.kind {
            MediaKind::Screen => Duration::ZERO,
            _ if is_after_gap => nominal_delay + LIP_SYNC_LIMIT,
            _ => nominal_delay,
        }))
    }

    pub fn poll_frame(&mut self, now: LocalTime, clock: &SenderClock) -> Option<OutputFrame> {
        while clock.convert_time(self.due_time?) <= now {
            let position = self.next_position?;
            let buffered = &mut self.frames[position];
            let age = now - clock.convert_time(buffered.capture_time);
            let is_late = age > self.playout_delay + LIP_SYNC_LIMIT;
            let is_confirmed = buffered.confirmation_time.is_some_and(|time| {
                now - clock.convert_time(time) < clock.channel_delay + CONFIRMATION_LIFETIME
            });
            if !is_late || is_confirmed {
                let chain = iter::successors(Some(position), |&later| self.find_reference(later));
                return self.output_frame(chain.last()?, clock);
            }
            buffered.confirmation_time = None;
            self.update_frames();
        }
        None
    }

    /// Removes the frames up to `position` and returns the last of them.
    fn output_frame(&mut self, position: usize, clock: &SenderClock) -> Option<OutputFrame> {
        let buffered = self.frames.drain(..=position).next_back()?;
        let output = self.build_output(&buffered, clock);
        let AssembledFrame {
            header,
            sequences,
            page,
            ..
        } = buffered.frame;
        self.page = page;
        self.previous = Some((header.index, sequences.end));
        self.previous_capture_time = Some(buffered.capture_time);
        self.current_time = Some(buffered.capture_time);
        self.update_current_time();
        if header.reference_distance == 0 {
            self.reference_indices.clear();
        }
        if !header.is_discardable {
            self.reference_indices.push_front(header.index);
            self.reference_indices.truncate(MAX_WINDOW_SPAN);
        }
        self.update_frames();
        output
    }

    pub fn find_buffered_frame(
        &self,
        previous: Option<FrameIndex>,
        clock: &SenderClock,
    ) -> Option<OutputFrame> {
        let is_later = |index: FrameIndex| {
            previous.is_none_or(|other| index.0.wrapping_sub(other.0) as i32 > 0)
        };
        let mut frames = self.frames.iter();
        let buffered = frames
            .find(|buffered| buffered.is_decodable && is_later(buffered.frame.header.index))?;
        self.build_output(buffered, clock)
    }

    fn build_output(&self, buffered: &BufferedFrame, clock: &SenderClock) -> Option<OutputFrame> {
        let header = &buffered.frame.header;
        Some(OutputFrame {
            grant: self.grant,
            kind: self.kind,
            index: header.index,
            capture_time: clock.convert_time(buffered.capture_time),
            rtp_timestamp: header.rtp_timestamp,
            reference_distance: header.reference_distance,
            scene: header.scene,
            codec: header.codec.to_picture_codec()?,
            data: buffered.frame.data.clone(),
        })
    }

    fn update_current_time(&mut self) {
        if self.previous.is_some() && !self.is_frame_incomplete() {
            self.current_time = Some(self.newest_packet.1);
        }
    }

    fn update_withdrawn_frames(&mut self) {
        let (end_sequence, send_time) = self.newest_packet;
        if Some(send_time) < self.withdrawal_time {
            self.withdrawn_end_sequence = end_sequence;
        }
    }

    fn count_frames_before(&self, sequence: u64) -> usize {
        let frames = &self.frames;
        frames.partition_point(|buffered| buffered.frame.sequences.start < sequence)
    }

    /// Returns the position of the buffered frame that the frame at `position` references.
    fn find_reference(&self, position: usize) -> Option<usize> {
        let index = self.frames[position].frame.header.get_reference_index()?;
        let earlier_frames = self.frames.range(..position);
        earlier_frames
            .map(|buffered| &buffered.frame.header)
            .rposition(|header| header.index == index)
    }

    /// Recomputes what depends on the set of buffered and output frames.
    fn update_frames(&mut self) {
        self.next_position = None;
        self.has_stale_frames = false;
        for position in 0..self.frames.len() {
            let reference_index = self.frames[position].frame.header.get_reference_index();
            let is_decodable = match self.find_reference(position) {
                Some(reference) => self.frames[reference].is_decodable,
                None => reference_index.is_none_or(|index| self.reference_indices.contains(&index)),
            };
            let buffered = &mut self.frames[position];
            buffered.is_decodable = is_decodable;
            if buffered.confirmation_time.is_none() {
                self.has_stale_frames = true;
            } else if is_decodable {
                self.next_position.get_or_insert(position);
            }
        }
        self.due_time = self.compute_due_time();
    }
}
