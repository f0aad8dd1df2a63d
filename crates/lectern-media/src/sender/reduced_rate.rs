//! Sends audio and the screen in few packets, for a holder that may collide with a successor.
//!
//! A packet destroys the successor's packets at both of its ends, so all packets go back to back
//! in short bursts. `journal/blind-stream.md` compares this with other schedules.

use std::time::Duration;

use lectern_types::{FrameIndex, LocalTime};

use super::stream::StreamQueue;
use super::video_preview::VideoPreview;
use super::work::Work;
use super::{SCREEN, Streams};
use crate::loss_model::LossModel;

/// The longest time between two bursts.
pub(super) const MAX_BURST_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest one, for audio that has no time to spare.
const MIN_BURST_INTERVAL: Duration = Duration::from_millis(30);
/// Bursts are advanced by these times in turn, so that they don't keep hitting a successor's
/// periodic packets.
const BURST_ADVANCES_MS: [u64; 7] = [0, 9, 3, 14, 5, 0, 11];
/// The largest share of the slot that the screen takes.
const MAX_SCREEN_SHARE: f64 = 0.4;
/// The time in which a new picture is sent. One fade can destroy two pictures, so four transfers
/// and the channel delay must fit the 2 s for which a picture is fresh.
pub(super) const TRANSFER_DURATION: Duration = Duration::from_millis(300);
/// A screen is moving while its two newest frames are younger than this.
const MOTION_DURATION: Duration = Duration::from_millis(400);
/// The time in which repair delivers a whole picture to a station that joins.
pub(super) const JOIN_DURATION: Duration = Duration::from_millis(1200);
/// The repair in that time beyond the mean loss, in standard deviations. With 1.5, slides exceed a fifth of the slot.
const JOIN_DEVIATION_COUNT: f64 = 1.4;
/// The packets per second that a small picture gets in any case, so that random loss does not matter.
const MIN_JOIN_PACKET_RATE: f64 = 20.0;
/// The repair of a moving screen's transfer beyond its mean loss, in standard deviations. No later
/// repair completes such a picture, and a fade may take the next two.
const MOVING_DEVIATION_COUNT: f64 = 5.0;
/// Time before the end of a transfer at which the next one's keyframe is requested.
const KEYFRAME_LEAD_TIME: Duration = Duration::from_millis(150);

/// The schedule of a reduced-rate stream.
#[derive(Debug)]
pub(super) struct ReducedRatePlanner {
    /// When the rate was reduced.
    pub start_time: LocalTime,
    /// When the newest burst began.
    pub burst_time: LocalTime,
    burst_count: usize,
    pub video_preview: VideoPreview,
    pub loss_model: LossModel,
    /// The highest rate of screen packets, per second.
    max_packet_rate: f64,
    /// The screen packets that the current burst may still take.
    packet_credit: f64,
    /// Whether the screen was moving at the start of the current burst.
    pub is_moving: bool,
    /// The screen frame whose chain is being sent or repaired.
    target_index: Option<FrameIndex>,
    /// The packets that are left in the target's transfer, and its rate per second.
    transfer_packet_count: usize,
    transfer_packet_rate: f64,
    /// The repair that may follow the transfer at its rate, if motion pauses.
    fade_repair_count: usize,
}

impl ReducedRatePlanner {
    pub fn new(now: LocalTime, packet_interval: Duration) -> Self {
        Self {
            start_time: now,
            burst_time: now - MAX_BURST_INTERVAL,
            burst_count: 0,
            video_preview: VideoPreview::default(),
            loss_model: LossModel::default(),
            max_packet_rate: MAX_SCREEN_SHARE / packet_interval.as_secs_f64(),
            packet_credit: 0.0,
            is_moving: false,
            target_index: None,
            transfer_packet_count: 0,
            transfer_packet_rate: 0.0,
            fade_repair_count: 0,
        }
    }

    /// Returns when the next burst starts, given the last useful send time of the queued audio.
    pub fn get_burst_due_time(&self, audio_deadline: Option<LocalTime>) -> LocalTime {
        let latest_time = self.burst_time + MAX_BURST_INTERVAL;
        let advance_ms = BURST_ADVANCES_MS[self.burst_count % BURST_ADVANCES_MS.len()];
        let due_time = audio_deadline.map_or(latest_time, |deadline| deadline.min(latest_time));
        (due_time - Duration::from_millis(advance_ms)).max(self.burst_time + MIN_BURST_INTERVAL)
    }

    /// Starts a burst and sets the number of its screen packets.
    pub fn start_burst(&mut self, now: LocalTime, screen: &mut StreamQueue) {
        let interval = self.advance_burst_time(now);
        let previous_frame = screen.frames.iter().nth_back(1);
        self.is_moving =
            previous_frame.is_some_and(|frame| now - frame.queue_time < MOTION_DURATION);
        let Some(index) = self.update_target(screen) else {
            self.packet_credit = 0.0;
            return;
        };
        let chain_count = screen
            .get_chain(index)
            .map(|frame| frame.get_symbol_count());
        let model = self.loss_model.limit_to_required();
        let symbol_count = chain_count.sum();
        let repair_count = model.count_repair_symbols(symbol_count, JOIN_DEVIATION_COUNT);
        let mut rate = (symbol_count as f64 + repair_count) / JOIN_DURATION.as_secs_f64();
        rate = rate.max(MIN_JOIN_PACKET_RATE);
        if self.transfer_packet_count > 0 || (self.fade_repair_count > 0 && !self.is_moving) {
            rate = rate.max(self.transfer_packet_rate);
        }
        rate = rate.min(self.max_packet_rate);
        self.set_packet_credit(rate, interval);
        let lead_count = self.packet_credit + rate * KEYFRAME_LEAD_TIME.as_secs_f64();
        let newest = screen.frames.len() - 1;
        if self.transfer_packet_count as f64 <= lead_count
            && newest != index
            && !screen.frames[newest].is_keyframe()
            && (self.is_moving || !self.fits_budget(screen, newest))
        {
            screen.request_keyframe(now);
        }
    }

    /// Starts a burst for a page of a deck, which needs `packet_rate` packets per second.
    pub fn start_page_burst(&mut self, now: LocalTime, packet_rate: f64) {
        let interval = self.advance_burst_time(now);
        self.set_packet_credit(packet_rate.min(self.max_packet_rate), interval);
    }

    /// Takes one of the current burst's screen packets, if any is left.
    pub fn take_packet_credit(&mut self) -> Option<()> {
        (self.packet_credit >= 1.0).then(|| self.packet_credit -= 1.0)
    }

    /// Returns the time that the burst at `now` must make up for.
    fn advance_burst_time(&mut self, now: LocalTime) -> Duration {
        self.burst_count += 1;
        (now - std::mem::replace(&mut self.burst_time, now)).min(MAX_BURST_INTERVAL)
    }

    fn set_packet_credit(&mut self, packet_rate: f64, interval: Duration) {
        self.packet_credit = self.packet_credit.fract() + packet_rate * interval.as_secs_f64();
    }

    /// Returns the next screen packet of the current burst.
    pub fn select_work(&mut self, streams: &mut Streams) -> Option<Work> {
        self.take_packet_credit()?;
        let stream = SCREEN;
        let target = self.update_target(&mut streams[stream])?;
        match self.transfer_packet_count.checked_sub(1) {
            Some(count) => self.transfer_packet_count = count,
            None => self.fade_repair_count = self.fade_repair_count.saturating_sub(1),
        }
        let is_unsent = |&index: &usize| !streams[stream].frames[index].is_sent();
        let chain = streams[stream].get_chain_indices(target);
        let index = chain.filter(is_unsent).last().unwrap_or(target);
        Some(Work::Frame { stream, index })
    }

    /// Starts the next transfer if the current one is complete, and returns the target's index.
    fn update_target(&mut self, screen: &mut StreamQueue) -> Option<usize> {
        let mut frames = screen.frames.iter();
        let current = frames.rposition(|frame| Some(frame.header.index) == self.target_index);
        if current.is_some() && self.transfer_packet_count > 0 {
            return current;
        }
        let index = self.select_target(screen, current)?;
        if Some(index) != current {
            self.target_index = Some(screen.frames[index].header.index);
            screen.pinned_index = self.target_index;
            self.transfer_packet_count = self.count_packets(count_unsent(screen, index));
            self.transfer_packet_rate =
                self.transfer_packet_count as f64 / TRANSFER_DURATION.as_secs_f64();
            // When motion pauses, no keyframe ends a fade's loss, and the next change comes before
            // the repair for joiners would.
            self.fade_repair_count = self.transfer_packet_count * usize::from(self.is_moving);
        }
        Some(index)
    }

    /// Returns the newest frame if one transfer can carry it. Otherwise it skips to the newest
    /// keyframe, or continues from the `current` target as far as one transfer reaches. A moving
    /// screen skips whenever it can, because a keyframe also serves the receivers that lost a frame,
    /// and starts no transfer that would delay its next keyframe.
    fn select_target(&self, screen: &StreamQueue, current: Option<usize>) -> Option<usize> {
        let newest = screen.frames.len().checked_sub(1)?;
        let keyframe = screen.find_newest_keyframe()?;
        let is_keyframe_near =
            screen.get_keyframe_interval(self.burst_time) < 2 * TRANSFER_DURATION;
        Some(match current {
            _ if self.is_moving && (current < Some(keyframe) || is_keyframe_near) => keyframe,
            _ if self.fits_budget(screen, newest) => newest,
            Some(current) if current >= keyframe => (current + 1..=newest)
                .rfind(|&index| self.fits_budget(screen, index))
                .unwrap_or(newest.min(current + 1)),
            _ => keyframe,
        })
    }

    /// Returns the packets that deliver `symbol_count` symbols through random and excess loss.
    fn count_packets(&self, symbol_count: usize) -> usize {
        let model = self.loss_model.limit_to_required();
        if self.is_moving {
            symbol_count
                + model
                    .count_repair_symbols(symbol_count, MOVING_DEVIATION_COUNT)
                    .ceil() as usize
        } else {
            model.count_transfer_packets(symbol_count)
        }
    }

    fn fits_budget(&self, screen: &StreamQueue, index: usize) -> bool {
        let packet_count = self.count_packets(count_unsent(screen, index));
        packet_count as f64 <= self.max_packet_rate * TRANSFER_DURATION.as_secs_f64()
    }
}

/// Returns the number of source symbols that the chain of the frame at `index` still lacks.
fn count_unsent(screen: &StreamQueue, index: usize) -> usize {
    let chain = screen.get_chain(index);
    chain
        .map(|frame| frame.get_symbol_count() - frame.sent_count)
        .sum()
}
