//! Audio frames and the times of their repeats.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{FrameIndex, InputFrame, LocalTime};
use lectern_wire::media::{AudioEntry, AudioHeader, MAX_AUDIO_FRAME_BYTES};
use lectern_wire::{SMALL_BODY_BYTES, WireTime};

use crate::FrameError;

const MAX_QUEUED_FRAME_COUNT: usize = 1024;
/// Time from a frame's last copy to its send deadline. It covers the packet ahead in the slot,
/// jitter and the receiver's hand-over margin.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(8);
/// The longest time from a frame's first copy to its last. It bounds the queue.
const MAX_REPEAT_SPAN: Duration = Duration::from_secs(1);
/// How long a frame is sent even if it is late here. Receivers may have a longer playout delay.
const MIN_LIFETIME: Duration = Duration::from_millis(100);
/// The most sound whose copies share all their packets in a burst. Random loss must take four such
/// groups within 3 s to cost 5% of the audio.
const MAX_GROUP_DURATION: Duration = Duration::from_millis(45);
/// How early each copy may be sent in order to share a packet with another frame.
const COPY_TOLERANCES: [Duration; 3] = [
    Duration::ZERO,
    Duration::from_millis(12),
    Duration::from_millis(4),
];

/// A frame's position in its stream and in the base log.
#[derive(Clone, Copy, Debug)]
pub(super) struct AudioId {
    pub index: FrameIndex,
    pub log_offset: u64,
}

#[derive(Debug)]
struct QueuedFrame {
    id: AudioId,
    frame: InputFrame,
    /// The latest send time of each copy.
    copy_times: [LocalTime; COPY_TOLERANCES.len()],
    sent_count: usize,
    send_deadline: LocalTime,
}

/// The schedule of a slow slot: one packet per `interval`, with its new frames and the repeats of
/// those in the previous packets.
#[derive(Clone, Copy, Debug)]
pub(super) struct AudioBatching {
    /// From 1 to 3.
    pub copy_count: usize,
    pub interval: Duration,
}

/// The entries of an audio body.
#[derive(Default)]
pub(super) struct AudioPacket {
    entries: Vec<u8>,
    /// The last entry, without its data.
    previous: Option<AudioEntry<'static>>,
}

impl AudioPacket {
    /// Adds a copy of `frame` and returns true, if it fits. Only a frame that fits no small packet
    /// gets a larger one.
    pub fn add_frame(&mut self, now: LocalTime, id: AudioId, frame: &InputFrame) -> bool {
        let entry = AudioEntry {
            index: id.index,
            rtp_timestamp: frame.rtp_timestamp,
            age_ticks: (WireTime::from(now).0).wrapping_sub(WireTime::from(frame.capture_time).0),
            log_offset: id.log_offset,
            data: &frame.data,
        };
        let previous_bytes = self.entries.len();
        entry.write(&mut self.entries, self.previous.as_ref());
        let has_room = previous_bytes == 0
            || AudioHeader::MAX_ENCODED_BYTES + self.entries.len() <= SMALL_BODY_BYTES;
        if has_room {
            self.previous = Some(AudioEntry { data: &[], ..entry });
        } else {
            self.entries.truncate(previous_bytes);
        }
        has_room
    }

    /// Appends the body and returns true, if it has an entry.
    pub fn write(self, header: AudioHeader, body: &mut Vec<u8>) -> bool {
        if !self.entries.is_empty() {
            header.write(body);
            body.extend_from_slice(&self.entries);
        }
        !self.entries.is_empty()
    }
}

/// Sends each frame at once, at the last useful instant, and halfway between. Repeats share the
/// packets of newer frames where possible.
#[derive(Debug, Default)]
pub(super) struct AudioQueue {
    frames: VecDeque<QueuedFrame>,
    /// The send times of the next batches of a slow slot. Those that are missing are not planned yet.
    batch_times: VecDeque<LocalTime>,
}

impl AudioQueue {
    pub fn push_frame(
        &mut self,
        now: LocalTime,
        id: AudioId,
        frame: InputFrame,
        send_deadline: LocalTime,
    ) -> Result<(), FrameError> {
        FrameError::check_length(&frame.data, MAX_AUDIO_FRAME_BYTES)?;
        self.remove_finished_frames(now);
        if self.frames.len() >= MAX_QUEUED_FRAME_COUNT {
            return Err(FrameError::QueueFull);
        }
        let span = (send_deadline - ARRIVAL_MARGIN - now).min(MAX_REPEAT_SPAN);
        self.frames.push_back(QueuedFrame {
            id,
            frame,
            copy_times: [now, now + span / 2, now + span],
            sent_count: 0,
            send_deadline: send_deadline.max(now + MIN_LIFETIME),
        });
        Ok(())
    }

    /// Moves the copies of the newest frame into the batches of a slow slot.
    pub fn batch_copies(&mut self, now: LocalTime, batching: AudioBatching) {
        if (self.batch_times.front()).is_some_and(|&time| time + batching.interval < now) {
            self.batch_times.clear();
        }
        while self.batch_times.len() < COPY_TOLERANCES.len() {
            let previous_time = self.batch_times.back();
            let time = previous_time.map_or(now, |&time| time + batching.interval);
            self.batch_times.push_back(time);
        }
        let Some(newest) = self.frames.back_mut() else {
            return;
        };
        newest.sent_count = COPY_TOLERANCES.len() - batching.copy_count;
        newest.copy_times = std::array::from_fn(|index| self.batch_times[index]);
        newest.copy_times.rotate_right(newest.sent_count);
        newest.send_deadline = (newest.send_deadline).max(self.batch_times[2] + batching.interval);
    }

    /// Keeps only the last `copy_count` copies of the newest frame.
    pub fn limit_copies(&mut self, copy_count: usize) {
        if let Some(newest) = self.frames.back_mut() {
            newest.sent_count = COPY_TOLERANCES.len() - copy_count;
        }
    }

    /// Adds one more copy of the newest frame, for a later `send_deadline`.
    pub fn add_copy(&mut self, now: LocalTime, send_deadline: LocalTime) {
        let last_time = (send_deadline - ARRIVAL_MARGIN).min(now + MAX_REPEAT_SPAN);
        let copy = self.frames.back().map(|newest| QueuedFrame {
            id: newest.id,
            frame: newest.frame.clone(),
            copy_times: [now, now, last_time],
            sent_count: COPY_TOLERANCES.len() - 1,
            send_deadline,
        });
        self.frames.extend(copy);
    }

    /// Adds a copy of the newest frame halfway between each two of its copies.
    pub fn add_intermediate_copies(&mut self) {
        let copies = self.frames.back().map(|newest| {
            let [first, middle, last] = newest.copy_times;
            let offset = (last - first) / 4;
            QueuedFrame {
                frame: newest.frame.clone(),
                copy_times: [first, first + offset, middle + offset],
                sent_count: 1,
                ..*newest
            }
        });
        self.frames.extend(copies);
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
        self.batch_times.retain(|&time| time > due_time);
        let mut packet = AudioPacket::default();
        let mut group_start_time = None;
        for queued in &mut self.frames {
            let is_due = queued.copy_times[queued.sent_count]
                <= due_time + COPY_TOLERANCES[queued.sent_count];
            let capture_time = queued.frame.capture_time;
            let is_in_burst = queued.copy_times.first() == queued.copy_times.last();
            if is_in_burst
                && capture_time - *group_start_time.get_or_insert(capture_time) > MAX_GROUP_DURATION
            {
                break;
            }
            if is_due && packet.add_frame(now, queued.id, &queued.frame) {
                queued.sent_count += 1;
            }
        }
        self.remove_finished_frames(now);
        packet.write(header, body)
    }

    /// Appends an audio body with a further copy of the newest frames, and returns whether it did.
    pub fn write_extra_copies(
        &self,
        now: LocalTime,
        header: AudioHeader,
        body: &mut Vec<u8>,
    ) -> bool {
        let mut packet = AudioPacket::default();
        for queued in self.frames.iter().rev() {
            if !packet.add_frame(now, queued.id, &queued.frame) {
                break;
            }
        }
        packet.write(header, body)
    }

    fn remove_finished_frames(&mut self, now: LocalTime) {
        self.frames.retain(|queued| {
            queued.sent_count < queued.copy_times.len() && now <= queued.send_deadline
        });
    }
}
