//! Decides which packets a speaker leaves to the repair of the lesson. `journal/lesson-share.md`
//! has the measurements.

use std::time::Duration;

use lectern_types::{LocalTime, MediaRates};
use lectern_wire::PACKET_OVERHEAD_BYTES;

use super::MediaSender;

/// The least and the most of the slot that the lesson gets beside pictures. The least repairs sound.
const SLOT_SHARES: [f64; 2] = [0.06, 0.28];
/// The same while a repairer has the turn. The speaker then mainly fills that station's gaps.
const REPAIRER_SLOT_SHARES: [f64; 2] = [0.03, 0.12];
/// The spare shares of the live stream at which the lesson gets those. Under the first, the live
/// stream stops repeating its video and needs more keyframes, which doubles its loss.
const SPARE_SHARES: [f64; 2] = [0.45, 0.6];
/// The same beside a repairer, where the encoders give up less.
const REPAIRER_SPARE_SHARES: [f64; 2] = [0.52, 0.67];
/// The longest time for which packets that the lesson did not get remain owed to it. A longer debt
/// is repaid just after a keyframe, when the live stream needs the idle packets most.
const MAX_DEBT: Duration = Duration::from_millis(20);
/// What remains of the camera's rate and of the screen's beside the lesson. Each costs under 1 dB.
const RATE_PERCENTS: [u32; 2] = [80, 88];
/// The same beside a repairer. Each costs under 0.5 dB.
const REPAIRER_RATE_PERCENTS: [u32; 2] = [90, 93];

/// Returns the encoder rates of a station that repairs the lesson in its own slot.
pub fn reduce_rates_for_lesson(rates: MediaRates, has_repairer: bool) -> MediaRates {
    let [video_percent, screen_percent] = match has_repairer {
        true => REPAIRER_RATE_PERCENTS,
        false => RATE_PERCENTS,
    };
    MediaRates {
        video_kbps: rates.video_kbps * video_percent / 100,
        screen_kbps: rates.screen_kbps * screen_percent / 100,
        ..rates
    }
}

/// A token bucket of the lesson's packets.
#[derive(Debug)]
pub(super) struct LessonShare {
    /// The length of the caller's next body for [`lectern_wire::PacketKind::Lesson`].
    body_bytes: Option<usize>,
    has_repairer: bool,
    due_time: LocalTime,
    /// Without pictures, the lesson and a file take the idle packets in turn.
    is_file_next: bool,
}

impl LessonShare {
    pub fn new(now: LocalTime) -> Self {
        Self {
            body_bytes: None,
            has_repairer: false,
            due_time: now,
            is_file_next: false,
        }
    }
}

impl MediaSender {
    /// Tells the length of the lesson's next repair body, so that [`Self::poll_packet`] may select it,
    /// and whether a repairer has this turn.
    pub fn set_lesson_state(&mut self, body_bytes: Option<usize>, has_repairer: bool) {
        self.lesson_share.body_bytes = body_bytes;
        self.lesson_share.has_repairer = has_repairer;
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
        let ([min_share, max_share], [min_spare, max_spare]) = match share.has_repairer {
            true => (REPAIRER_SLOT_SHARES, REPAIRER_SPARE_SHARES),
            false => (SLOT_SHARES, SPARE_SHARES),
        };
        let fraction = ((self.spare_share - min_spare) / (max_spare - min_spare)).clamp(0.0, 1.0);
        let rate_kbps =
            f64::from(self.link.rate_kbps) * (min_share + fraction * (max_share - min_share));
        let bit_count = 8 * (PACKET_OVERHEAD_BYTES + body_bytes) as u64;
        let interval = Duration::from_millis(bit_count).div_f64(rate_kbps);
        share.due_time = share.due_time.max(now - MAX_DEBT) + interval;
        true
    }
}
