//! Decides which packets a speaker leaves to the repair of the lesson.

use std::time::Duration;

use lectern_types::LocalTime;

use lectern_wire::PACKET_OVERHEAD_BYTES;

use super::MediaSender;

/// Beside pictures, the lesson gets one in this many of the slot's bits.
const SLOT_DIVISOR: u32 = 5;
/// The longest time for which packets that the lesson did not get remain owed to it.
const MAX_DEBT: Duration = Duration::from_secs(1);

/// A token bucket of the lesson's packets.
#[derive(Debug)]
pub(super) struct LessonShare {
    /// The length of the caller's next body for [`lectern_wire::PacketKind::Lesson`].
    body_bytes: Option<usize>,
    due_time: LocalTime,
    /// Without pictures, the lesson and a file take the idle packets in turn.
    is_file_next: bool,
}

impl LessonShare {
    pub fn new(now: LocalTime) -> Self {
        Self {
            body_bytes: None,
            due_time: now,
            is_file_next: false,
        }
    }
}

impl MediaSender {
    /// Tells the length of the lesson's next repair body, so that [`Self::poll_packet`] may select it.
    pub fn set_lesson_body_bytes(&mut self, body_bytes: Option<usize>) {
        self.lesson_share.body_bytes = body_bytes;
    }

    /// Returns whether the lesson takes this idle packet.
    pub(super) fn take_lesson_share(&mut self, now: LocalTime) -> bool {
        let share = &mut self.lesson_share;
        let Some(body_bytes) = share.body_bytes else {
            return false;
        };
        if self.streams.iter().all(|stream| stream.frames.is_empty()) {
            share.is_file_next = !share.is_file_next;
            return !self.is_file_ready || share.is_file_next;
        }
        if now < share.due_time {
            return false;
        }
        let bit_count = 8 * (PACKET_OVERHEAD_BYTES + body_bytes) as u32;
        let interval =
            Duration::from_millis((bit_count * SLOT_DIVISOR).into()) / self.link.rate_kbps;
        share.due_time = share.due_time.max(now - MAX_DEBT) + interval;
        true
    }
}
