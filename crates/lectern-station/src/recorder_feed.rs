//! Passes each frame of a turn to the recorder once, without waiting for a long playout delay.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lectern_proto::Station;
use lectern_record::Recorder;
use lectern_types::{
    FloorView, FrameIndex, GrantId, InputFrame, LocalTime, MediaKind, OutputFrame, SlotState,
};

/// The age at which a frame is recorded while it still waits in the playout buffer.
const RECORDING_DELAY: Duration = Duration::from_millis(500);
/// An own frame of this age has been echoed or lost.
const MAX_ECHO_DELAY: Duration = Duration::from_millis(1500);
/// The turns that are remembered. More cannot have frames in the playout buffers.
const MAX_TURN_COUNT: usize = 32;
/// The speaker of frames that are output before the station has named their holder.
const UNKNOWN_NAME: &str = "unknown";
/// The kinds that wait for their playout time.
const BUFFERED_KINDS: [MediaKind; 2] = [MediaKind::Audio, MediaKind::Video];

struct Turn {
    grant: GrantId,
    speaker_name: Arc<str>,
    /// The newest recorded frame of each of the [`BUFFERED_KINDS`].
    last_indices: [Option<FrameIndex>; BUFFERED_KINDS.len()],
    is_camera_declared: bool,
    is_released: bool,
}

pub(crate) struct RecorderFeed {
    pub recorder: Recorder,
    /// The turn that was named last is at the back.
    turns: VecDeque<Turn>,
    /// The newest own frames. The station drops the echoes that follow its release.
    own_frames: VecDeque<OutputFrame>,
}

impl Turn {
    /// Makes `frame` the newest recorded one of its kind. Returns `false` if it is not newer.
    fn advance_last_index(&mut self, frame: &OutputFrame) -> bool {
        if let Some(last_index) = self.last_indices.get_mut(frame.kind as usize) {
            if last_index.is_some_and(|last| frame.index.0.wrapping_sub(last.0) as i32 <= 0) {
                return false;
            }
            *last_index = Some(frame.index);
        }
        true
    }

    fn record_frame(&mut self, recorder: &Recorder, now: LocalTime, frame: &OutputFrame) {
        if self.advance_last_index(frame) {
            recorder.record_frame(now, &self.speaker_name, frame);
        }
    }

    /// Unless `is_final`, a frame after a gap stays in the buffer, where the gap may still be repaired.
    /// So does the first frame of a stream, which may follow a gap. That of the camera declares its track meanwhile.
    fn record_buffered_frames(
        &mut self,
        recorder: &Recorder,
        now: LocalTime,
        station: &Station,
        is_final: bool,
    ) {
        for kind in BUFFERED_KINDS {
            loop {
                let last_index = self.last_indices[kind as usize];
                let is_due = |frame: &OutputFrame| {
                    frame.capture_time + RECORDING_DELAY <= now
                        && last_index.is_some_and(|last| last.0.wrapping_add(1) == frame.index.0)
                };
                match station.find_buffered_frame(self.grant, kind, last_index) {
                    Some(frame) if is_final || is_due(&frame) => {
                        self.record_frame(recorder, now, &frame)
                    }
                    Some(frame)
                        if kind == MediaKind::Video
                            && last_index.is_none()
                            && !self.is_camera_declared
                            && frame.capture_time + RECORDING_DELAY <= now =>
                    {
                        self.is_camera_declared = true;
                        recorder.declare_track(now, frame);
                    }
                    _ => break,
                }
            }
        }
    }
}

impl RecorderFeed {
    pub fn new(recorder: Recorder) -> Self {
        Self {
            recorder,
            turns: VecDeque::new(),
            own_frames: VecDeque::new(),
        }
    }

    /// Remembers the holders' names, which their last frames need after their release.
    pub fn name_speakers(&mut self, floor: &FloorView) {
        for slot_state in &floor.slots {
            if let SlotState::Held(holder) = slot_state {
                let index = self.select_turn(holder.grant);
                let mut turn = self.turns.remove(index).expect("the index is valid");
                turn.speaker_name = holder.name.clone();
                self.turns.push_back(turn);
            }
        }
    }

    /// Records a frame that the station outputs, unless it was recorded from the playout buffer.
    pub fn record_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        let index = self.select_turn(frame.grant);
        self.turns[index].record_frame(&self.recorder, now, frame);
    }

    /// Records an audio frame that arrived too late to be played.
    pub fn record_late_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        let index = self.select_turn(frame.grant);
        let turn = &mut self.turns[index];
        // An older frame fills a gap, so it is passed on too.
        turn.advance_last_index(frame);
        self.recorder
            .record_late_frame(now, &turn.speaker_name, frame);
    }

    /// Keeps a frame that the station sends, in case the turn ends before its echo arrives.
    pub fn add_own_frame(
        &mut self,
        (grant, index): (GrantId, FrameIndex),
        kind: MediaKind,
        frame: InputFrame,
    ) {
        let is_old = |old: &mut OutputFrame| old.capture_time + MAX_ECHO_DELAY < frame.capture_time;
        while self.own_frames.pop_front_if(is_old).is_some() {}
        if BUFFERED_KINDS.contains(&kind) {
            self.own_frames.push_back(OutputFrame {
                grant,
                kind,
                index,
                capture_time: frame.capture_time,
                rtp_timestamp: frame.rtp_timestamp,
                reference_distance: frame.reference_distance,
                scene: Default::default(),
                codec: frame.codec,
                data: frame.data,
            });
        }
    }

    /// Records the buffered frames that are due, and all that remains of each released turn.
    ///
    /// With `is_final`, every buffered frame is due.
    pub fn record_buffered_frames(&mut self, now: LocalTime, station: &Station, is_final: bool) {
        for turn in self.turns.iter_mut().filter(|turn| !turn.is_released) {
            turn.is_released = station.is_grant_released(turn.grant);
            if is_final || turn.is_released || station.get_playout_delay() > RECORDING_DELAY {
                turn.record_buffered_frames(
                    &self.recorder,
                    now,
                    station,
                    is_final || turn.is_released,
                );
            }
            if turn.is_released {
                let grant = turn.grant;
                for frame in self.own_frames.iter().filter(|frame| frame.grant == grant) {
                    turn.record_frame(&self.recorder, now, frame);
                }
                self.recorder.record_release(now, grant);
            }
        }
    }

    /// Returns the index of the turn of `grant`, which is added if it is new.
    fn select_turn(&mut self, grant: GrantId) -> usize {
        if let Some(index) = self.turns.iter().rposition(|turn| turn.grant == grant) {
            return index;
        }
        if self.turns.len() == MAX_TURN_COUNT {
            self.turns.pop_front();
        }
        self.turns.push_back(Turn {
            grant,
            speaker_name: UNKNOWN_NAME.into(),
            last_indices: Default::default(),
            is_camera_declared: false,
            is_released: false,
        });
        self.turns.len() - 1
    }
}

#[cfg(test)]
mod tests;
