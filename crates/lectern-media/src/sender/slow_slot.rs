//! What a sender gives up in a slow slot, which carries sound, then the screen, then the camera.
//!
//! `journal/failing-link.md` has each rule's gain.

use std::time::Duration;

use lectern_types::limits::SLOW_SLOT_RATE_KBPS;
use lectern_types::{InputFrame, LocalTime};
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::media::{AudioHeader, FrameHeader};

use super::audio::AudioBatching;
use super::{MediaSender, SCREEN, VIDEO};
use crate::FrameError;

/// The camera stops under this rate.
const MIN_VIDEO_SLOT_KBPS: u32 = 600;
/// Under this rate a full packet would delay audio by over 23 ms.
const MIN_FULL_PACKET_KBPS: u32 = 500;
/// The symbol size under that rate. Its packet takes 25 ms at 200 kbit/s.
const SHORT_SYMBOL_BYTES: usize = 560;
/// The usual rate of a holder's control traffic in a slow slot.
const CONTROL_KBPS: u32 = 35;
/// The least that a second copy of the audio leaves for the screen.
const MIN_PICTURE_KBPS: u32 = 25;
/// The largest share of the slot that three copies of the audio take.
const MAX_TRIPLE_AUDIO_PERCENT: u32 = 45;
/// The usual size of an audio entry without its data.
const AUDIO_ENTRY_HEADER_BYTES: usize = 8;
/// The range of the time between two audio packets, and its usual value.
const BATCH_INTERVALS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(40)];
const USUAL_BATCH_INTERVAL_MS: u32 = 33;
/// The audio frames over which the source's rate is averaged.
const RATE_SAMPLE_COUNT: f64 = 8.0;
/// The longest Opus packet. A longer time between two frames is a pause of the source.
const MAX_AUDIO_FRAME_DURATION: Duration = Duration::from_millis(120);
/// A screen frame is refused while earlier ones still need this long. A keyframe would otherwise
/// supersede its predecessor before that is whole.
const MAX_SCREEN_BACKLOG: Duration = Duration::from_millis(300);

/// Measures the rate of one copy of the audio, which an outside encoder keeps in any slot.
#[derive(Debug, Default)]
pub(super) struct AudioRateMeter {
    capture_time: Option<LocalTime>,
    mean_bit_count: f64,
    mean_duration_ms: f64,
}

impl AudioRateMeter {
    pub fn record_frame(&mut self, frame: &InputFrame) {
        let previous_time = self.capture_time.replace(frame.capture_time);
        let duration = previous_time.map(|time| frame.capture_time - time);
        if let Some(duration) = duration.filter(|&duration| duration <= MAX_AUDIO_FRAME_DURATION) {
            let bit_count = 8.0 * (AUDIO_ENTRY_HEADER_BYTES + frame.data.len()) as f64;
            self.mean_bit_count += (bit_count - self.mean_bit_count) / RATE_SAMPLE_COUNT;
            self.mean_duration_ms +=
                (1000.0 * duration.as_secs_f64() - self.mean_duration_ms) / RATE_SAMPLE_COUNT;
        }
    }

    /// Returns whether the source has supplied a frame within a second.
    fn is_active(&self, now: LocalTime) -> bool {
        (self.capture_time).is_some_and(|time| now - time < Duration::from_secs(1))
    }

    /// Returns the rate of batches with `copy_count` copies, headers included.
    fn compute_rate_kbps(&self, copy_count: usize) -> u32 {
        let header_bit_count = 8 * (PACKET_OVERHEAD_BYTES + AudioHeader::MAX_ENCODED_BYTES) as u32;
        let copy_kbps = self.mean_bit_count / self.mean_duration_ms.max(1.0);
        (copy_count as f64 * copy_kbps) as u32 + header_bit_count / USUAL_BATCH_INTERVAL_MS
    }
}

impl MediaSender {
    pub(super) fn is_slot_slow(&self) -> bool {
        self.link.rate_kbps < SLOW_SLOT_RATE_KBPS
    }

    /// Returns the largest symbol that leaves audio its deadline.
    pub(super) fn get_max_symbol_bytes(&self) -> usize {
        match self.link.rate_kbps < MIN_FULL_PACKET_KBPS {
            true => SHORT_SYMBOL_BYTES,
            false => usize::MAX,
        }
    }

    /// Returns whether a packet of a file or of the lesson, which has a fixed size, would make audio late.
    pub(super) fn is_full_packet_too_slow(&self, now: LocalTime) -> bool {
        self.link.rate_kbps < MIN_FULL_PACKET_KBPS && self.audio_rate.is_active(now)
    }

    fn count_audio_copies(&self) -> usize {
        let (meter, rate_kbps) = (&self.audio_rate, self.link.rate_kbps);
        if 100 * meter.compute_rate_kbps(3) <= MAX_TRIPLE_AUDIO_PERCENT * rate_kbps {
            3
        } else if meter.compute_rate_kbps(2) + CONTROL_KBPS + MIN_PICTURE_KBPS <= rate_kbps {
            2
        } else {
            1
        }
    }

    /// Returns the rate that audio and control leave of a slow slot.
    pub(super) fn get_slow_picture_rate_kbps(&self) -> u32 {
        let audio_kbps = (self.audio_rate).compute_rate_kbps(self.count_audio_copies());
        (self
            .link
            .rate_kbps
            .saturating_sub(audio_kbps + CONTROL_KBPS))
        .max(MIN_PICTURE_KBPS)
    }

    /// Returns half the airtime of a symbol packet in a slow slot, and otherwise 0. Audio that is
    /// due within this time goes first, so a symbol delays it by no more than that.
    pub(super) fn get_audio_lead_time(&self) -> Duration {
        let bit_count = 8 * (PACKET_OVERHEAD_BYTES + self.streams[SCREEN].symbol_bytes) as u64;
        let half_airtime = Duration::from_millis(bit_count / 2) / self.link.rate_kbps.max(1);
        half_airtime * u32::from(self.is_slot_slow())
    }

    /// Returns how a slow slot sends a frame that should arrive within `time_limit`.
    pub(super) fn plan_audio_batching(&self, time_limit: Duration) -> AudioBatching {
        let copy_count = self.count_audio_copies();
        let delay = (self.audio_echoes.mean_delay).unwrap_or(self.link.channel_delay);
        let span = time_limit.saturating_sub(delay + self.get_audio_lead_time());
        let [min_interval, max_interval] = BATCH_INTERVALS;
        AudioBatching {
            copy_count,
            interval: (span / copy_count as u32).clamp(min_interval, max_interval),
        }
    }

    /// Refuses a frame of `stream` for which the slot's capacity has no room.
    pub(super) fn admit_picture(
        &mut self,
        now: LocalTime,
        stream: usize,
        header: &FrameHeader,
        byte_count: usize,
    ) -> Result<(), FrameError> {
        let is_admitted = if stream == SCREEN {
            self.has_refused_screen = self.is_screen_congested();
            !self.has_refused_screen
        } else if self.link.rate_kbps < MIN_VIDEO_SLOT_KBPS {
            self.streams[VIDEO].clear();
            false
        } else {
            let is_keyframe = header.reference_distance == 0;
            let limit = self.video_limit.as_mut();
            !self.streams[VIDEO].has_reference(header)
                || limit.is_none_or(|limit| limit.admit_frame(now, byte_count, is_keyframe))
        };
        is_admitted.then_some(()).ok_or(FrameError::SlotTooSlow)
    }

    /// Asks for the picture of a refused screen frame again, once there is room. A still screen's
    /// source has no next frame.
    pub(super) fn resume_refused_screen(&mut self, now: LocalTime) {
        if self.has_refused_screen && !self.is_screen_congested() {
            self.has_refused_screen = false;
            self.streams[SCREEN].request_keyframe(now);
        }
    }

    fn is_screen_congested(&self) -> bool {
        let frames = self.streams[SCREEN].frames.iter();
        let packet_counts =
            frames.map(|frame| frame.count_pending_packets(frame.initial_repair_count));
        self.is_slot_slow()
            && self.reduced_rate.is_none()
            && self.packet_interval * packet_counts.sum::<usize>() as u32 > MAX_SCREEN_BACKLOG
    }

    /// Drops the frames that were encoded for a much faster slot. Receivers have lost most of them
    /// in the modem's queue, and their repair would take many seconds.
    pub(super) fn discard_oversized_frames(&mut self, now: LocalTime) {
        for stream in [VIDEO, SCREEN] {
            let is_page = stream == SCREEN && self.pages.get_position().is_some();
            let queue = &mut self.streams[stream];
            if !is_page && !queue.frames.is_empty() {
                queue.clear();
                queue.request_keyframe(now);
            }
        }
        self.pages.abandon_previous_page();
    }
}
