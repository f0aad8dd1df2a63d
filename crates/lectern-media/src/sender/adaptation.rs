//! The part of a [`MediaSender`] that follows the state of its links.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::PACKET_OVERHEAD_BYTES;
use lectern_wire::media::{SMALL_SYMBOL_BYTES, SYMBOL_BYTES};

use super::reduced_rate::{ReducedRatePlanner, TRANSFER_DURATION};
use super::video_limit::VideoLimit;
use super::{MediaSender, SCREEN, VIDEO};
use crate::LinkState;

/// Approximate rate of audio and control packets.
const OTHER_TRAFFIC_KBPS: u32 = 380;
/// A shorter gap in the echoes is usually a fade of the own downlink, which costs receivers nothing.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(400);
/// Time without sending after which receivers may have output another grant's frames.
const MAX_SUSPENSION: Duration = Duration::from_secs(3);
/// Time at the reduced rate after which a keyframe is cheaper than the frames that were not sent.
const MAX_REDUCED_RATE_BACKLOG: Duration = Duration::from_millis(500);

/// Returns the rate that audio and control leave for video, the screen and their repair.
pub(super) fn get_picture_rate_kbps(slot_rate_kbps: u32) -> u32 {
    slot_rate_kbps.saturating_sub(OTHER_TRAFFIC_KBPS).max(1)
}

/// Returns the mean time between packets of `symbol_bytes`.
pub(super) fn compute_packet_interval(picture_rate_kbps: u32, symbol_bytes: usize) -> Duration {
    let bit_count = 8 * (symbol_bytes + PACKET_OVERHEAD_BYTES) as u64;
    Duration::from_millis(bit_count) / picture_rate_kbps
}

impl MediaSender {
    /// Adapts the schedule to `link`. Call it before each packet.
    pub fn set_link_state(&mut self, now: LocalTime, link: LinkState) {
        let previous = std::mem::replace(&mut self.link, link);
        self.loss_model = link.estimate.get_loss_model();
        self.pages.slot_rate_kbps = link.rate_kbps;
        self.pages.echo_loss_rate = link.echo_loss_rate;
        self.update_reduced_rate(now);
        self.drop_contested_video(now);
        if let Some((previous_time, time)) = previous.echo_time.zip(link.echo_time) {
            self.handle_echo_gap(now, time - previous_time);
        }
        if (link.rate_kbps, link.has_small_mtu) != (previous.rate_kbps, previous.has_small_mtu) {
            if self.is_slot_slow() && link.rate_kbps <= previous.rate_kbps * 2 / 3 {
                self.discard_oversized_frames(now);
            }
            self.update_packet_size_and_rate(now);
        }
        if self.is_slot_slow() {
            // The audio's rate changes after the slot's.
            let (rate_kbps, screen) = (self.get_slow_picture_rate_kbps(), &self.streams[SCREEN]);
            self.packet_interval = compute_packet_interval(rate_kbps, screen.symbol_bytes);
        }
        self.resume_refused_screen(now);
        self.update_source_scale(now);
    }

    /// Returns the channel delay of the newest link state.
    pub fn get_channel_delay(&self) -> Duration {
        self.link.channel_delay
    }

    /// Switches between the full stream and the reduced-rate one, which has only audio and the screen.
    fn update_reduced_rate(&mut self, now: LocalTime) {
        if self.link.is_rate_reduced {
            self.late_audio = Default::default();
            self.streams[SCREEN].recovery = Default::default();
            self.reduced_rate
                .get_or_insert_with(|| ReducedRatePlanner::new(now, self.packet_interval));
        } else if let Some(planner) = self.reduced_rate.take() {
            self.streams
                .iter_mut()
                .for_each(|stream| stream.pinned_index = None);
            if now - planner.start_time > MAX_REDUCED_RATE_BACKLOG {
                self.streams
                    .iter_mut()
                    .for_each(|stream| stream.resume(now));
                // Random loss may have taken the last transfer, and the current one is abandoned.
                self.streams[SCREEN].recovery.stall_time =
                    planner.is_moving.then(|| now - 2 * TRANSFER_DURATION);
                self.request_keyframes(now);
            }
        }
    }

    /// When echoes return at the reduced rate, the queued video may overlap a successor's in time.
    fn drop_contested_video(&mut self, now: LocalTime) {
        if !self.link.has_recent_echo(now) {
            self.is_video_stale |= self.reduced_rate.is_some();
        } else if std::mem::take(&mut self.is_video_stale) && !self.streams[VIDEO].frames.is_empty()
        {
            self.streams[VIDEO].clear();
            self.streams[VIDEO].request_keyframe(now);
        }
    }

    /// Requests keyframes if they would end an uplink outage of `gap_duration` sooner than repair,
    /// which has had one channel delay when the first echo arrives.
    fn handle_echo_gap(&mut self, now: LocalTime, gap_duration: Duration) {
        if gap_duration < MIN_OUTAGE_DURATION || self.reduced_rate.is_some() {
            return;
        }
        let end_time = now - self.link.channel_delay;
        let repair_count = self
            .link
            .channel_delay
            .mul_f64(self.spare_share)
            .div_duration_f64(self.packet_interval) as usize;
        for stream in &mut self.streams {
            if stream.count_symbols_sent_in(end_time - gap_duration..end_time)
                > repair_count + stream.count_keyframe_symbols()
            {
                stream.request_keyframe(now);
            }
        }
    }

    fn update_packet_size_and_rate(&mut self, now: LocalTime) {
        let rate_kbps = self.link.rate_kbps;
        let symbol_bytes = if self.link.has_small_mtu {
            SMALL_SYMBOL_BYTES
        } else {
            SYMBOL_BYTES
        };
        let symbol_bytes = symbol_bytes.min(self.get_max_symbol_bytes());
        let picture_rate_kbps = match self.is_slot_slow() {
            true => self.get_slow_picture_rate_kbps(),
            false => get_picture_rate_kbps(rate_kbps),
        };
        self.packet_interval = compute_packet_interval(picture_rate_kbps, symbol_bytes);
        self.video_limit = (rate_kbps < self.configured_rate_kbps)
            .then(|| VideoLimit::new(now, picture_rate_kbps));
        for stream in &mut self.streams {
            if stream.symbol_bytes != symbol_bytes {
                stream.set_symbol_bytes(now, symbol_bytes);
            }
        }
        self.pages
            .set_symbol_bytes(now, symbol_bytes, self.packet_interval);
    }

    /// Records a video or screen packet, and requests keyframes if it ends a long suspension.
    pub(super) fn detect_suspension(&mut self, now: LocalTime) {
        let previous_time = self.symbol_time.replace(now);
        if previous_time.is_some_and(|time| now - time > MAX_SUSPENSION) {
            self.request_keyframes(now);
        }
    }

    fn request_keyframes(&mut self, now: LocalTime) {
        let streams = self.streams.iter_mut();
        for stream in streams.filter(|stream| !stream.frames.is_empty()) {
            stream.request_keyframe(now);
        }
    }
}
