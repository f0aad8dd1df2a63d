//! Selects the next video or screen packet. `journal/repair-scheduling.md` has each rule's gain.

use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::PACKET_OVERHEAD_BYTES;

use super::activity::{KeyframeRate, ScreenActivity};
use super::frame::QueuedFrame;
use super::repair::RepairWindow;
use super::{SCREEN, Streams, VIDEO};

/// A moving screen with frequent keyframes.
const FILM: ScreenActivity = ScreenActivity::Moving(KeyframeRate::Frequent);
/// The typical length of a fade. A burst that one fade hits is repeated after that fade has ended.
pub(super) const FADE_DURATION: Duration = Duration::from_millis(200);
/// The most extra packets by which the second burst starts early, for fades that began before the first.
pub(super) const MAX_LEAD_PACKET_COUNT: usize = 16;
/// The slack that video keeps while it yields to an isolated screen change.
const MIN_VIDEO_SLACK: Duration = Duration::from_millis(20);
/// The slack that video keeps for its own repair while it yields to a moving screen. A screen with
/// frequent keyframes has time to spare before it is stale, so video then keeps a fade length.
const MOVING_VIDEO_SLACK: Duration = Duration::from_millis(80);
/// The slack that video keeps while it yields to one of frequent keyframes. Its frames still arrive
/// within the playout delay, and a fade is less likely to hit the shorter burst.
const KEYFRAME_VIDEO_SLACK: Duration = Duration::from_millis(100);
/// The slack that video keeps beside unmarked keyframes, whose second bursts leave video little fill.
const UNMARKED_VIDEO_SLACK: Duration = Duration::from_millis(170);
/// The queueing time after which a screen with frequent keyframes no longer yields to video, so
/// that two keyframes arrive between a fade and the freshness limit.
const MAX_SCREEN_WAIT: Duration = Duration::from_millis(200);
/// Time after a screen change during which part of the fill covers the screen alone.
const SCREEN_FILL_DURATION: Duration = Duration::from_millis(700);
/// Time after a rare keyframe during which all of the fill covers the screen alone.
const KEYFRAME_FILL_DURATION: Duration = Duration::from_millis(900);
/// Time after its last source symbol for which video protection covers a frame.
const PROTECTION_DURATION: Duration = Duration::from_millis(50);
/// Allowance for jitter and hand-over before a video frame's send deadline.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(8);
/// The share of fill in the symbol packets below which it cannot save the frames that a fade hit.
const MIN_AMPLE_FILL_SHARE: f64 = 0.14;
/// The weight of the newest packet in that share, which then spans about 2 s.
const FILL_SHARE_SMOOTHING: f64 = 0.001;
/// The excess loss rate from which a film needs all of its protection, and video all of its slack.
const HEAVY_EXCESS_LOSS_RATE: f64 = 0.02;
/// Approximate rate of audio and control packets.
const OTHER_TRAFFIC_KBPS: u32 = 380;

/// Returns the rate that audio and control leave for video, the screen and their repair.
pub(super) fn get_picture_rate_kbps(slot_rate_kbps: u32) -> u32 {
    slot_rate_kbps.saturating_sub(OTHER_TRAFFIC_KBPS).max(1)
}

pub(super) enum Selection {
    /// The next source symbol of the frame at `position` in the queue of `stream`.
    Source { stream: usize, position: usize },
    /// A repair symbol, in a packet of `stream`.
    Repair { stream: usize, window: RepairWindow },
}

/// Sends each frame's source symbols and its *protection*, the repair against random loss, in
/// order of urgency. All remaining capacity is *fill*, the repair against fades and for joiners.
#[derive(Debug)]
pub(super) struct Scheduler {
    /// Mean time between symbol packets.
    pub packet_interval: Duration,
    pub excess_loss_rate: f64,
    fill_count: u64,
    /// The moving average of the share of fill in the selected packets.
    fill_share: f64,
}

impl Scheduler {
    pub fn new(slot_rate_kbps: u32, symbol_bytes: usize) -> Self {
        let rate_kbps = get_picture_rate_kbps(slot_rate_kbps);
        let bit_count = 8 * (symbol_bytes + PACKET_OVERHEAD_BYTES) as u64;
        Self {
            packet_interval: Duration::from_millis(bit_count) / rate_kbps,
            excess_loss_rate: 0.0,
            fill_count: 0,
            fill_share: MIN_AMPLE_FILL_SHARE,
        }
    }

    pub fn select_packet(
        &mut self,
        now: LocalTime,
        activity: ScreenActivity,
        streams: &mut Streams,
    ) -> Option<Selection> {
        let selected_frame = self.select_frame(now, activity, streams);
        self.fill_share +=
            FILL_SHARE_SMOOTHING * (f64::from(selected_frame.is_none()) - self.fill_share);
        let Some((stream, position)) = selected_frame else {
            return self.select_fill(now, activity, streams);
        };
        let frame = &mut streams[stream].frames[position];
        if !frame.is_sent() {
            return Some(Selection::Source { stream, position });
        }
        frame.repair_count += 1;
        let is_film_delta = frame.activity == FILM && !frame.is_keyframe();
        let mut window = RepairWindow::default();
        window.add_chain(streams, stream, position);
        if stream == VIDEO {
            for (earlier, frame) in streams[VIDEO].frames.range(..position).enumerate() {
                if now - frame.sent_time < PROTECTION_DURATION && now < frame.send_deadline {
                    window.add_chain(streams, VIDEO, earlier);
                }
            }
        } else {
            // Most receivers have lost none of this frame, and a keyframe soon serves the others.
            if is_film_delta
                && !self.has_heavy_loss()
                && let Some(position) = find_expiring_reference(now, streams)
            {
                window.add_chain(streams, VIDEO, position);
            }
            add_first_video_frame(&mut window, streams);
        }
        Some(Selection::Repair { stream, window })
    }

    /// Returns whether any frame has source symbols or protection to send.
    pub fn has_pending_frame(&self, now: LocalTime, streams: &Streams) -> bool {
        self.select_frame(now, ScreenActivity::Unchanged, streams)
            .is_some()
    }

    /// Returns whether video's deadlines allow an isolated screen change to go first.
    pub fn can_video_wait(&self, now: LocalTime, streams: &Streams) -> bool {
        self.get_video_slack(now, streams) >= MIN_VIDEO_SLACK
    }

    fn has_heavy_loss(&self) -> bool {
        self.excess_loss_rate >= HEAVY_EXCESS_LOSS_RATE
    }

    /// Returns the stream and position of the most urgent frame that has packets pending.
    /// The screen goes first for as long as video's deadlines allow.
    fn select_frame(
        &self,
        now: LocalTime,
        activity: ScreenActivity,
        streams: &Streams,
    ) -> Option<(usize, usize)> {
        let mut video_frames = streams[VIDEO].frames.iter();
        let video = video_frames.position(|frame| count_pending_video(now, frame) > 0);
        let screen = self.find_pending_screen(now, streams);
        let is_keyframe =
            screen.is_some_and(|position| streams[SCREEN].frames[position].is_keyframe());
        let required_slack = match activity {
            ScreenActivity::Unchanged => Duration::MAX,
            ScreenActivity::Isolated => MIN_VIDEO_SLACK,
            FILM if is_keyframe && !self.has_heavy_loss() => KEYFRAME_VIDEO_SLACK,
            FILM => FADE_DURATION,
            ScreenActivity::Moving(_) => MOVING_VIDEO_SLACK,
            ScreenActivity::Unmarked => UNMARKED_VIDEO_SLACK,
        };
        let is_overdue = activity == FILM
            && screen.is_some_and(|position| {
                now - streams[SCREEN].frames[position].queue_time > MAX_SCREEN_WAIT
            });
        let is_video_first = !is_overdue && self.get_video_slack(now, streams) < required_slack;
        match (video, screen) {
            (Some(position), _) if is_video_first || screen.is_none() => Some((VIDEO, position)),
            _ => Some((SCREEN, screen?)),
        }
    }

    /// Returns the position of the next screen frame with packets pending. An isolated change gets
    /// a second burst, which ends one fade length after the first.
    fn find_pending_screen(&self, now: LocalTime, streams: &Streams) -> Option<usize> {
        let is_in_first_burst =
            |frame: &QueuedFrame| !frame.is_sent() || frame.repair_count < frame.protection_count;
        let is_in_second_burst = |frame: &QueuedFrame| {
            let burst_count = frame.get_symbol_count() + frame.protection_count;
            let lead_count = burst_count.min(MAX_LEAD_PACKET_COUNT);
            let lead_time = self.packet_interval * lead_count as u32;
            matches!(
                frame.activity,
                ScreenActivity::Isolated | ScreenActivity::Unmarked
            ) && now + lead_time >= frame.queue_time + FADE_DURATION
                && frame.repair_count < frame.protection_count + lead_count + burst_count
        };
        let frames = &streams[SCREEN].frames;
        let first_burst = frames.iter().position(is_in_first_burst);
        first_burst.or_else(|| frames.iter().position(is_in_second_burst))
    }

    /// Returns how long the pending video packets can wait before a frame misses its deadline.
    fn get_video_slack(&self, now: LocalTime, streams: &Streams) -> Duration {
        let mut finish_time = now;
        let mut slack = Duration::MAX;
        for frame in &streams[VIDEO].frames {
            let packet_count = count_pending_video(now, frame);
            if packet_count > 0 {
                finish_time += self.packet_interval * packet_count as u32;
                slack = slack.min(frame.send_deadline - finish_time);
            }
        }
        slack
    }

    /// Selects repair over both streams at once where possible, so that each receiver spends all
    /// of the fill on whichever stream it lacks.
    fn select_fill(
        &mut self,
        now: LocalTime,
        activity: ScreenActivity,
        streams: &Streams,
    ) -> Option<Selection> {
        self.fill_count += 1;
        let mut video = find_expiring_video(now, streams);
        let mut screen = streams[SCREEN].frames.len().checked_sub(1);
        if video.is_some() && screen.is_some() {
            if activity == FILM {
                // The next keyframe comes before the fill could replace what a fade destroyed.
                screen = None;
                if self.fill_share < MIN_AMPLE_FILL_SHARE {
                    video = find_expiring_reference(now, streams);
                }
            } else if self.is_screen_only_fill(now, activity, streams) {
                video = None;
            }
        }
        let mut window = RepairWindow::default();
        add_first_video_frame(&mut window, streams);
        let mut packet_stream = None;
        for (stream, position) in [(VIDEO, video), (SCREEN, screen)] {
            if let Some(position) = position {
                window.add_chain(streams, stream, position);
                packet_stream.get_or_insert(stream);
            }
        }
        packet_stream.map(|stream| Selection::Repair { stream, window })
    }

    /// Returns whether this fill packet omits video, so that it repairs the screen of a receiver
    /// that also lacks video.
    fn is_screen_only_fill(
        &self,
        now: LocalTime,
        activity: ScreenActivity,
        streams: &Streams,
    ) -> bool {
        let get_recent_frames = |duration| {
            let frames = streams[SCREEN].frames.iter().rev();
            frames.take_while(move |frame| now - frame.queue_time < duration)
        };
        // Encoders with a fixed frame rate send one-packet frames of an unchanged screen.
        let max_symbol_count = get_recent_frames(SCREEN_FILL_DURATION)
            .map(QueuedFrame::get_symbol_count)
            .max();
        match (activity, max_symbol_count) {
            (ScreenActivity::Unchanged, _) | (_, None) => false,
            (_, Some(1)) => self.fill_count.is_multiple_of(3),
            (ScreenActivity::Moving(KeyframeRate::Rare), _) => {
                get_recent_frames(KEYFRAME_FILL_DURATION).any(QueuedFrame::is_keyframe)
            }
            _ => !self.fill_count.is_multiple_of(3),
        }
    }
}

/// Returns the window of a fill packet that covers video alone, if there is video.
pub(super) fn build_video_fill(now: LocalTime, streams: &Streams) -> Option<RepairWindow> {
    let mut window = RepairWindow::default();
    window.add_chain(streams, VIDEO, find_expiring_video(now, streams)?);
    add_first_video_frame(&mut window, streams);
    Some(window)
}

/// Returns the window of the expiring video frame without its chain, if there is video. A station
/// that lacks the chain usually has that frame.
pub(super) fn build_frame_fill(now: LocalTime, streams: &Streams) -> Option<RepairWindow> {
    let mut window = RepairWindow::default();
    window.add_frame(
        VIDEO,
        &streams[VIDEO].frames[find_expiring_video(now, streams)?],
    );
    Some(window)
}

/// Adds the first keyframe of a new video source while it is retained. A receiver that lost the
/// first screen frame has usually lost that too, and shows no video at all without it.
fn add_first_video_frame(window: &mut RepairWindow, streams: &Streams) {
    if streams[VIDEO].has_sent_first_frame() {
        window.add_chain(streams, VIDEO, 0);
    }
}

fn count_pending_video(now: LocalTime, frame: &QueuedFrame) -> usize {
    let source_count = frame.get_symbol_count() - frame.sent_count;
    if now < frame.send_deadline {
        source_count + frame.protection_count.saturating_sub(frame.repair_count)
    } else {
        source_count
    }
}

/// Returns the position of the oldest video frame that repair can still reach in time, or else of
/// the newest. A window that ends there is the smallest that saves a frame.
fn find_expiring_video(now: LocalTime, streams: &Streams) -> Option<usize> {
    let frames = &streams[VIDEO].frames;
    let is_reachable = |frame: &QueuedFrame| now + ARRIVAL_MARGIN < frame.send_deadline;
    frames
        .iter()
        .position(is_reachable)
        .or(frames.len().checked_sub(1))
}

/// Returns the position of the oldest video frame that repair can still reach in time and that the
/// newest sent frame depends on. A window that ends there is the smallest that ends a freeze.
fn find_expiring_reference(now: LocalTime, streams: &Streams) -> Option<usize> {
    let video = &streams[VIDEO];
    let newest = video.frames.iter().rposition(QueuedFrame::is_sent)?;
    let expiring = find_expiring_video(now, streams)?.min(newest);
    let positions = video.get_chain_positions(newest);
    positions
        .take_while(|&position| position >= expiring)
        .last()
}
