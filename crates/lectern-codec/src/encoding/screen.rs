//! Decides when a screen gets a frame, and of which kind, within its rate and its size limits.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime, PictureCodec};

use super::chain::MAX_FRAME_RATE;
use super::limited::{FrameRequest, LimitedEncoder};
use super::mode::{Change, MAX_RUN_GAP, ModeSelector, ScreenMode};
use super::profile::RatePolicy;
use super::rate_control::{MAX_CHAIN_S, convert_to_frame_limit};
use super::still::PendingFrame;
use crate::{CodecError, Picture};

/// The size limit of a still picture, in seconds at the screen rate. With the channel delay, a
/// fade and repair, such a frame still arrives within 2 s.
const MAX_STILL_FRAME_S: f64 = 0.8;
/// The size limit of a still picture that closely follows another. Beside a full-rate camera, a slot
/// cannot send a series of larger ones and also repair a fade within 2 s.
const MAX_FOLLOWING_STILL_FRAME_S: f64 = 0.3;
/// The size limit of any other frame, which the next ones must wait for. AV1 text has a still
/// picture's limit: its keyframes are rare, and shrink little with a coarser quantizer.
const MAX_MOVING_FRAME_S: f64 = 0.45;
/// A chain ends at this size, so that a delta frame rarely passes the limit and is encoded again.
const FULL_CHAIN_S: f64 = MAX_CHAIN_S - 0.1;
/// Pictures are skipped while more than this much earlier output is waiting for the channel.
const MAX_MOVING_BACKLOG: Duration = Duration::from_millis(450);
const MAX_STILL_BACKLOG: Duration = Duration::from_millis(100);
/// The least mean time between still frames, and the most that the rate of motion is planned for.
const STILL_FRAME_INTERVAL: Duration = Duration::from_millis(100);
/// The weight of the newest interval in the mean time between frames.
const INTERVAL_SMOOTHING: f64 = 0.25;
/// A picture is sharpened by the keyframe that ends its chain if its predecessor stayed this long, and
/// else after this time. A sharp keyframe would delay a change that follows closely.
const SHARPENING_DELAY: Duration = Duration::from_secs(3);
/// The chain duration of a sharp picture with only small changes, such as a blinking caret.
const SHARP_CHAIN_DURATION: Duration = Duration::from_secs(5);

/// The encoder of one screen stream, whatever its origin.
pub(crate) struct ScreenEncoder {
    screen_kbps: u32,
    selector: ModeSelector,
    encoder: LimitedEncoder,
    picture: Option<Arc<Picture>>,
    pending_frame: PendingFrame,
    /// When the picture of the newest frame left the screen.
    replacement_time: Option<LocalTime>,
    /// The time of the last large change.
    change_time: Option<LocalTime>,
    /// When the picture gets a sharp keyframe, or `None` if the chain starts with one.
    sharpening_time: Option<LocalTime>,
    /// When a channel at the screen rate has sent all frames so far.
    drain_time: LocalTime,
    /// The time from which the duration of the chain counts.
    chain_start: LocalTime,
    frame_time: LocalTime,
    /// The mean time between frames.
    frame_interval: Duration,
    /// The time of the last frame on a schedule of the highest frame rate.
    scheduled_time: Option<LocalTime>,
    chain_bytes: f64,
    chain_length: usize,
}

impl ScreenEncoder {
    pub fn new(start: LocalTime, screen_kbps: u32) -> Self {
        Self {
            screen_kbps,
            selector: ModeSelector::default(),
            encoder: LimitedEncoder::new(screen_kbps),
            picture: None,
            pending_frame: PendingFrame {
                is_keyframe: true,
                ..PendingFrame::default()
            },
            replacement_time: None,
            change_time: None,
            sharpening_time: None,
            drain_time: start,
            chain_start: start,
            frame_time: start,
            frame_interval: STILL_FRAME_INTERVAL,
            scheduled_time: None,
            chain_bytes: 0.0,
            chain_length: 0,
        }
    }

    /// Prepares for unrelated content. The backlog of the previous content still counts.
    pub fn reset_content(&mut self) {
        self.selector = ModeSelector::default();
        self.change_time = None;
        self.scheduled_time = None;
    }

    /// Changes the rate. The resolution is chosen again.
    pub fn set_rate(&mut self, screen_kbps: u32) {
        if screen_kbps > self.screen_kbps {
            self.postpone_sharpening(self.frame_time);
        }
        self.screen_kbps = screen_kbps;
        self.encoder.set_rate(screen_kbps);
    }

    /// Selects the codec of moving content.
    pub fn set_codec(&mut self, codec: PictureCodec) {
        self.encoder.set_codec(codec);
    }

    pub fn get_mode(&self) -> ScreenMode {
        self.encoder.get_mode()
    }

    pub fn get_picture(&self) -> Option<&Arc<Picture>> {
        self.picture.as_ref()
    }

    /// Records a picture that was replaced before it could be submitted.
    pub fn record_skipped_picture(&mut self, time: LocalTime) {
        self.replacement_time.get_or_insert(time);
        self.selector.record_skipped_picture(time);
    }

    /// Makes `picture` the screen's from `time`. With `is_scene_change` it starts a scene even if
    /// its pixels show none. Returns whether it is a large change within a scene.
    pub fn submit_picture(
        &mut self,
        time: LocalTime,
        picture: Arc<Picture>,
        is_scene_change: bool,
    ) -> bool {
        let change = self.selector.record_picture(time, &picture);
        self.set_mode(self.selector.get_mode(time));
        self.picture = Some(picture);
        self.replacement_time.get_or_insert(time);
        self.pending_frame.is_change = true;
        self.pending_frame.is_scene_change |= is_scene_change || change == Change::Scene;
        if is_scene_change || change != Change::Small || self.get_mode() != ScreenMode::Still {
            let previous_time = self.change_time.replace(time);
            let delay = match previous_time {
                Some(previous) if time - previous >= SHARPENING_DELAY => {
                    RatePolicy::STILL.chain_duration
                }
                _ => SHARPENING_DELAY,
            };
            if self.sharpening_time.replace(time + delay).is_none() {
                self.chain_start = time;
            }
        }
        change == Change::Large && !is_scene_change
    }

    pub fn request_keyframe(&mut self) {
        self.pending_frame.is_keyframe = true;
    }

    /// Does the work for the next frame that does not depend on its picture.
    pub fn prepare_reference(&mut self) -> Result<(), CodecError> {
        match self.get_mode() {
            ScreenMode::Still => self.encoder.prepare_reference(),
            _ => Ok(()),
        }
    }

    /// Returns when the next frame is due if no other picture is submitted, which can be in the past.
    pub fn get_frame_time(&self) -> Option<LocalTime> {
        self.picture.as_ref()?;
        let (max_backlog, rest_time) = match self.get_mode() {
            ScreenMode::Still => (MAX_STILL_BACKLOG, self.sharpening_time),
            _ if self.encoder.is_av1_text() => (
                Duration::from_secs_f64(MAX_STILL_FRAME_S),
                self.selector.get_motion_end(),
            ),
            _ => (MAX_MOVING_BACKLOG, self.selector.get_motion_end()),
        };
        // While motion goes on, its next picture becomes the keyframe.
        let chain_end = self.get_keyframe_time().max(self.frame_time + MAX_RUN_GAP);
        let chain_end = (self.chain_length > 1 && !self.encoder.can_pause()).then_some(chain_end);
        let rest_time = rest_time.into_iter().chain(chain_end).min();
        let mut earliest_time = self.drain_time - max_backlog;
        if let Some(time) = self.scheduled_time {
            // Waiting less than an interval keeps jitter in the pictures' times from adding delay.
            earliest_time = earliest_time.max(match self.get_mode() {
                ScreenMode::Still => time + STILL_FRAME_INTERVAL / 2,
                _ => time,
            });
        }
        if self.pending_frame != PendingFrame::default() {
            return Some(earliest_time);
        }
        Some(rest_time?.max(earliest_time))
    }

    /// Returns a frame and its picture if one is due at `now`. The caller sets the frame's timestamps.
    pub fn encode(
        &mut self,
        now: LocalTime,
    ) -> Result<Option<(InputFrame, Arc<Picture>)>, CodecError> {
        let is_due = self.get_frame_time().is_some_and(|time| time <= now);
        let Some(picture) = self.picture.clone().filter(|_| is_due) else {
            return Ok(None);
        };
        // Motion can end on a coarse or downscaled frame, so a still keyframe follows it. For text
        // that is also the keyframe that ends the chain, which saves one.
        let is_idle = self.pending_frame == PendingFrame::default();
        self.set_mode(match self.selector.get_mode(now) {
            ScreenMode::Scrolling if is_idle => ScreenMode::Still,
            mode => mode,
        });
        let interval = (now - self.frame_time).min(STILL_FRAME_INTERVAL);
        self.frame_interval = self.frame_interval.mul_f64(1.0 - INTERVAL_SMOOTHING)
            + interval.mul_f64(INTERVAL_SMOOTHING);
        let is_chain_over = self.chain_length > 1
            && (now >= self.get_keyframe_time()
                || self.chain_bytes > FULL_CHAIN_S * self.get_byte_rate());
        let is_sharpening_due = self
            .sharpening_time
            .map_or(is_chain_over, |time| now >= time);
        let is_urgent = self.pending_frame.is_keyframe || self.pending_frame.is_scene_change;
        let mut frame = if is_sharpening_due && !is_urgent {
            self.sharpening_time = None;
            self.encoder.sharpen_picture(&picture)
        } else {
            self.pending_frame.is_keyframe |= is_chain_over;
            let frame = self.encoder.encode(&picture, self.create_request(now))?;
            if frame.reference_distance == 0 && self.sharpening_time.is_none_or(|time| time <= now)
            {
                self.postpone_sharpening(now);
            }
            frame
        };
        let replacement_time = self.replacement_time.take();
        frame.change_age =
            (replacement_time.filter(|_| self.chain_length > 0)).map(|time| now - time);
        self.record_frame(now, &frame);
        if self.encoder.can_pause() {
            // Each change of mode costs a keyframe, and people scroll in bursts.
            self.selector.extend_motion(SHARPENING_DELAY);
        }
        frame.is_scene_change = std::mem::take(&mut self.pending_frame).is_scene_change;
        Ok(Some((frame, picture)))
    }

    /// Returns when a keyframe replaces the chain, if the chain has delta frames.
    fn get_keyframe_time(&self) -> LocalTime {
        self.chain_start
            + match self.sharpening_time {
                Some(_) => self.encoder.get_chain_duration(),
                None => SHARP_CHAIN_DURATION,
            }
    }

    fn postpone_sharpening(&mut self, now: LocalTime) {
        self.sharpening_time = Some(now + SHARPENING_DELAY);
    }

    fn set_mode(&mut self, mode: ScreenMode) {
        if mode != self.get_mode() {
            self.encoder.set_mode(mode);
            self.pending_frame.is_change = true;
        }
    }

    fn get_min_interval(&self) -> Duration {
        match self.get_mode() {
            ScreenMode::Still => STILL_FRAME_INTERVAL,
            _ => Duration::from_secs(1) / MAX_FRAME_RATE,
        }
    }

    fn create_request(&self, now: LocalTime) -> FrameRequest {
        let was_idle = self.chain_length == 0 || now - self.drain_time > Duration::from_millis(200);
        let limit_s = match self.get_mode() {
            ScreenMode::Still if was_idle => MAX_STILL_FRAME_S,
            ScreenMode::Still if self.replacement_time.is_some() => MAX_FOLLOWING_STILL_FRAME_S,
            _ if self.encoder.is_av1_text() => MAX_STILL_FRAME_S,
            _ => MAX_MOVING_FRAME_S,
        };
        FrameRequest {
            pending: self.pending_frame,
            max_bytes: convert_to_frame_limit(limit_s, self.screen_kbps),
            max_delta_bytes: MAX_CHAIN_S * self.get_byte_rate() - self.chain_bytes,
            frame_interval: self.frame_interval,
        }
    }

    fn get_byte_rate(&self) -> f64 {
        125.0 * f64::from(self.screen_kbps.max(1))
    }

    fn record_frame(&mut self, now: LocalTime, frame: &InputFrame) {
        let is_keyframe = frame.reference_distance == 0;
        // After a rest on a keyframe, the chain's duration counts from its first delta frame.
        let has_rested = self.chain_length == 1 && now - self.frame_time > MAX_RUN_GAP;
        if is_keyframe || has_rested {
            self.chain_start = now;
        }
        if is_keyframe {
            (self.chain_bytes, self.chain_length) = (0.0, 0);
        }
        // A sharp keyframe can be larger, but a slot sends it half as fast again as the screen rate.
        let max_bytes = convert_to_frame_limit(MAX_STILL_FRAME_S, self.screen_kbps);
        let byte_count = (frame.data.len() as f64).min(max_bytes);
        self.chain_bytes += byte_count;
        self.chain_length += 1;
        self.drain_time =
            self.drain_time.max(now) + Duration::from_secs_f64(byte_count / self.get_byte_rate());
        self.frame_time = now;
        let next_time = self
            .scheduled_time
            .map(|time| time + self.get_min_interval());
        self.scheduled_time = Some(next_time.unwrap_or(now).max(now));
    }
}
