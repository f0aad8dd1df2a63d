//! Audio frames and the times of their repeats.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{FrameIndex, InputFrame, LocalTime};
use lectern_wire::SMALL_BODY_BYTES;
use lectern_wire::media::{AudioEntry, AudioHeader, MAX_AUDIO_FRAME_BYTES};

use crate::FrameError;

const MAX_QUEUED_FRAME_COUNT: usize = 1024;
/// Time from a frame's last copy to its send deadline. It covers the packet ahead in the slot,
/// jitter and the receiver's hand-over margin.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(8);
/// The longest time from a frame's first copy to its last. It bounds the queue.
const MAX_REPEAT_SPAN: Duration = Duration::from_secs(1);
/// How long a frame is sent even if it is late here. Receivers may have a longer playout delay.
const MIN_LIFETIME: Duration = Duration::from_millis(100);
/// How early each copy may be sent in order to share a packet with another frame.
const COPY_TOLERANCES: [Duration; 3] = [
    Duration::ZERO,
    Duration::from_millis(12),
    Duration::from_millis(4),
];

#[derive(Debug)]
struct QueuedFrame {
    index: FrameIndex,
    frame: InputFrame,
    /// The latest send time of each copy.
    copy_times: [LocalTime; COPY_TOLERANCES.len()],
    sent_count: usize,
    send_deadline: LocalTime,
}

/// Sends each frame at once, at the last useful instant, and halfway between. Repeats share the
/// packets of newer frames where possible.
#[derive(Debug, Default)]
pub(super) struct AudioQueue {
    frames: VecDeque<QueuedFrame>,
}

impl AudioQueue {
    pub fn push_frame(
        &mut self,
        now: LocalTime,
        index: FrameIndex,
        frame: InputFrame,
        send_deadline: LocalTime,
    ) -> Result<(), FrameError> {
        FrameError::check_length(&frame.data, MAX_AUDIO_FRAME_BYTES)?;
        self.remove_finished_frames(now);
        if self.frames.len() == MAX_QUEUED_FRAME_COUNT {
            return Err(FrameError::QueueFull);
        }
        let span = (send_deadline - ARRIVAL_MARGIN - now).min(MAX_REPEAT_SPAN);
        self.frames.push_back(QueuedFrame {
            index,
            frame,
            copy_times: [now, now + span / 2, now + span],
            sent_count: 0,
            send_deadline: send_deadline.max(now + MIN_LIFETIME),
        });
        Ok(())
    }

    pub fn get_due_time(&self) -> Option<LocalTime> {
        let frames = self.frames.iter();
        frames
            .map(|queued| queued.copy_times[queued.sent_count])
            .min()
    }

    /// Returns the last useful send time of the oldest frame.
    pub fn get_deadline(&self) -> Option<LocalTime> {
        let frames = self.frames.iter();
        frames
            .map(|queued| queued.copy_times[COPY_TOLERANCES.len() - 1])
            .min()
    }

    /// Makes the remaining copies of every queued frame due at `now`.
    pub fn start_burst(&mut self, now: LocalTime) {
        for queued in &mut self.frames {
            queued.copy_times.fill(now);
        }
    }

    /// Appends an audio body if a copy was due by `due_time`, and returns whether it did.
    pub fn write_packet(
        &mut self,
        now: LocalTime,
        due_time: LocalTime,
        header: AudioHeader,
        body: &mut Vec<u8>,
    ) -> bool {
        if self.get_due_time().is_none_or(|time| due_time < time) {
            return false;
        }
        self.remove_finished_frames(now);
        let body_start = body.len();
        header.write(body);
        let entries_start = body.len();
        for queued in &mut self.frames {
            let entry = AudioEntry {
                index: queued.index,
                rtp_timestamp: queued.frame.rtp_timestamp,
                age: now - queued.frame.capture_time,
                data: &queued.frame.data,
            };
            let is_due = queued.copy_times[queued.sent_count]
                <= due_time + COPY_TOLERANCES[queued.sent_count];
            // Only a frame that fits no small packet gets a larger one.
            let has_room = body.len() == entries_start
                || body.len() + entry.get_encoded_length() <= body_start + SMALL_BODY_BYTES;
            if is_due && has_room {
                entry.write(body);
                queued.sent_count += 1;
            }
        }
        self.remove_finished_frames(now);
        let has_entries = body.len() > entries_start;
        if !has_entries {
            body.truncate(body_start);
        }
        has_entries
    }

    fn remove_finished_frames(&mut self, now: LocalTime) {
        self.frames.retain(|queued| {
            queued.sent_count < queued.copy_times.len() && now <= queued.send_deadline
        });
    }
}
