//! Encodes screen content within a rate, a frame size limit and a chain size limit.

use std::borrow::Cow;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime};

use super::rate_control::{RateController, get_quantizer_step};
use crate::h264::AccessUnit;
use crate::{CodecError, EncoderConfig, H264Encoder, Picture, PictureSize};

/// Screen captures per second.
pub(crate) const SCREEN_FRAME_RATE: u32 = 10;
const KEYFRAME_INTERVAL: Duration = Duration::from_secs(1);
/// The target of moving content as a fraction of the screen rate. The accepted range is 0.95 to 1.
const RATE_FRACTION: f64 = 0.98;
/// The size limit of a still picture, in seconds at the screen rate. With the channel delay, a
/// fade and repair, such a frame still arrives within 2 s.
const MAX_STILL_FRAME_S: f64 = 0.8;
/// The size limit of a frame that other frames follow closely and must wait for.
const MAX_MOVING_FRAME_S: f64 = 0.45;
/// The size limit of a keyframe and all its delta frames, which a late joiner must collect.
const MAX_CHAIN_S: f64 = 1.25;
/// Captures are skipped while more than this much earlier output is waiting for the channel.
const MAX_BACKLOG_S: f64 = 0.45;
const TEXT_QUANTIZER: u8 = 30;
const MIN_FILM_QUANTIZER: u8 = 18;
const INITIAL_FILM_QUANTIZER: u8 = 33;
/// Above this quantizer, halving the resolution gives the better picture.
const MAX_QUANTIZER: u8 = 46;
/// The size limit is never below this, which any picture meets at the smallest resolution.
const MIN_FRAME_LIMIT_BYTES: f64 = 1000.0;
const MAX_HALVING_COUNT: u8 = 8;

/// How screen content changes over time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Activity {
    /// Unrelated pictures that each stay for a while.
    Still,
    /// Text that moves.
    Scrolling,
    /// Full-frame motion.
    Film,
}

/// What the next frame must be. A later variant includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PendingFrame {
    None,
    Delta,
    Keyframe,
    SceneChange,
}

/// The encoder of one screen stream.
pub(crate) struct ScreenEncoder {
    bytes_per_second: f64,
    activity: Activity,
    encoder: Option<H264Encoder>,
    rate_controller: RateController,
    /// How many times the resolution is halved before encoding.
    halving_count: u8,
    /// When a channel at the screen rate has sent all frames so far.
    drain_time: LocalTime,
    keyframe_time: LocalTime,
    chain_bytes: usize,
    has_delta_frames: bool,
    pending_frame: PendingFrame,
}

impl ScreenEncoder {
    pub fn new(start: LocalTime, screen_kbps: u32, activity: Activity) -> Self {
        let bytes_per_second = f64::from(screen_kbps.max(1)) * 125.0;
        Self {
            bytes_per_second,
            activity,
            encoder: None,
            rate_controller: create_rate_controller(bytes_per_second, activity),
            halving_count: 0,
            drain_time: start,
            keyframe_time: start,
            chain_bytes: 0,
            has_delta_frames: false,
            pending_frame: PendingFrame::SceneChange,
        }
    }

    /// Prepares for unrelated content. The backlog of the previous content still counts.
    pub fn reset_content(&mut self, activity: Activity) {
        self.activity = activity;
        self.set_halving_count(0);
    }

    pub fn get_activity(&self) -> Activity {
        self.activity
    }

    /// Records that the next frame must be at least `frame`.
    pub fn require_frame(&mut self, frame: PendingFrame) {
        self.pending_frame = self.pending_frame.max(frame);
    }

    /// Returns when the backlog leaves room for the pending frame, if there is one.
    pub fn get_pending_time(&self) -> Option<LocalTime> {
        let max_backlog_s = if self.activity == Activity::Still {
            0.1
        } else {
            MAX_BACKLOG_S
        };
        (self.pending_frame != PendingFrame::None)
            .then(|| self.drain_time - Duration::from_secs_f64(max_backlog_s))
    }

    /// Returns when a keyframe is due to replace the chain, if the chain has delta frames.
    pub fn get_keyframe_time(&self) -> Option<LocalTime> {
        self.has_delta_frames
            .then(|| self.keyframe_time + KEYFRAME_INTERVAL)
    }

    /// Encodes `picture` if a frame is due at `now`. The caller sets the frame's timestamps.
    pub fn encode(
        &mut self,
        now: LocalTime,
        picture: &Picture,
    ) -> Result<Option<InputFrame>, CodecError> {
        if self.get_keyframe_time().is_some_and(|time| time <= now) {
            self.require_frame(PendingFrame::Keyframe);
        }
        if self.get_pending_time().is_none_or(|time| time > now) {
            return Ok(None);
        }
        if self.activity == Activity::Still {
            self.set_halving_count(0);
        } else if self.is_resolution_too_high(picture.get_size()) {
            self.set_halving_count(self.halving_count + 1);
        }
        let is_keyframe = self.pending_frame >= PendingFrame::Keyframe
            || now - self.keyframe_time >= KEYFRAME_INTERVAL;
        let unit = self.encode_within_limits(picture, is_keyframe, self.get_frame_limit(now))?;
        if unit.is_keyframe {
            self.keyframe_time = now;
            self.chain_bytes = 0;
        }
        self.chain_bytes += unit.data.len();
        self.has_delta_frames = !unit.is_keyframe;
        self.drain_time = self.drain_time.max(now)
            + Duration::from_secs_f64(unit.data.len() as f64 / self.bytes_per_second);
        let pending_frame = std::mem::replace(&mut self.pending_frame, PendingFrame::None);
        Ok(Some(InputFrame {
            is_scene_change: pending_frame == PendingFrame::SceneChange,
            reference_distance: u16::from(!unit.is_keyframe),
            data: unit.data.into(),
            ..InputFrame::default()
        }))
    }

    /// Returns whether moving content of `size` cannot be encoded in real time or within the rate.
    fn is_resolution_too_high(&self, size: PictureSize) -> bool {
        let is_too_slow = self.get_coded_size(size).get_pixel_count()
            > PictureSize::new(2048, 1280).get_pixel_count();
        let is_over_rate = self.rate_controller.get_quantizer() > f64::from(MAX_QUANTIZER) + 3.0;
        (is_too_slow || is_over_rate) && self.halving_count < MAX_HALVING_COUNT
    }

    fn get_frame_limit(&self, now: LocalTime) -> f64 {
        let was_idle = self.chain_bytes == 0 || now - self.drain_time > Duration::from_millis(200);
        let limit_s = if self.activity == Activity::Still && was_idle {
            MAX_STILL_FRAME_S
        } else {
            MAX_MOVING_FRAME_S
        };
        (limit_s * self.bytes_per_second).max(MIN_FRAME_LIMIT_BYTES)
    }

    fn get_coded_size(&self, size: PictureSize) -> PictureSize {
        size.scale_by(0.5_f32.powi(self.halving_count.into()))
            .to_encodable()
    }

    fn set_halving_count(&mut self, halving_count: u8) {
        self.halving_count = halving_count;
        self.rate_controller = create_rate_controller(self.bytes_per_second, self.activity);
    }

    fn get_quantizer(&self) -> u8 {
        let minimum = if self.activity == Activity::Film {
            MIN_FILM_QUANTIZER
        } else {
            TEXT_QUANTIZER
        };
        (self.rate_controller.get_quantizer().round() as u8).clamp(minimum, MAX_QUANTIZER)
    }

    /// Encodes `picture` repeatedly, more coarsely each time, until it fits `limit_bytes` and its
    /// chain's limit. Every retry is a keyframe, because the rejected frame is never sent.
    fn encode_within_limits(
        &mut self,
        picture: &Picture,
        mut is_keyframe: bool,
        limit_bytes: f64,
    ) -> Result<AccessUnit, CodecError> {
        let chain_room = MAX_CHAIN_S * self.bytes_per_second - self.chain_bytes as f64;
        let mut quantizer = self.get_quantizer();
        loop {
            let excess_ratio = match self.encode_once(picture, quantizer, is_keyframe) {
                Ok(unit) => {
                    let byte_count = unit.data.len() as f64;
                    if byte_count <= limit_bytes && (unit.is_keyframe || byte_count <= chain_room) {
                        self.rate_controller.record_frame(
                            unit.data.len(),
                            quantizer,
                            unit.is_keyframe,
                        );
                        return Ok(unit);
                    }
                    byte_count / limit_bytes
                }
                // OpenH264 fails when incompressible content overflows its output buffer.
                Err(_) if self.halving_count < MAX_HALVING_COUNT => f64::INFINITY,
                Err(error) => return Err(error),
            };
            is_keyframe = true;
            // Keyframes of text shrink more slowly than the model predicts, hence the factor.
            quantizer =
                quantizer.saturating_add((1.6 * get_quantizer_step(excess_ratio)).ceil() as u8);
            if quantizer > MAX_QUANTIZER {
                self.set_halving_count(self.halving_count + 1);
                quantizer = INITIAL_FILM_QUANTIZER;
            }
        }
    }

    fn encode_once(
        &mut self,
        picture: &Picture,
        quantizer: u8,
        is_keyframe: bool,
    ) -> Result<AccessUnit, CodecError> {
        let size = self.get_coded_size(picture.get_size());
        let picture = if size == picture.get_size() {
            Cow::Borrowed(picture)
        } else {
            Cow::Owned(picture.resize(size))
        };
        let config = EncoderConfig {
            size,
            frame_rate: SCREEN_FRAME_RATE,
            is_screen_mode: self.activity != Activity::Film,
            temporal_layer_count: 1,
        };
        let reusable_encoder = self
            .encoder
            .take()
            .filter(|encoder| encoder.get_config() == config);
        let mut encoder = reusable_encoder.map_or_else(|| H264Encoder::new(config), Ok)?;
        let unit = encoder.encode(&picture, quantizer, is_keyframe)?;
        self.encoder = Some(encoder);
        Ok(unit)
    }
}

fn create_rate_controller(bytes_per_second: f64, activity: Activity) -> RateController {
    let quantizer = if activity == Activity::Film {
        INITIAL_FILM_QUANTIZER
    } else {
        TEXT_QUANTIZER
    };
    RateController::new(
        bytes_per_second * RATE_FRACTION / f64::from(SCREEN_FRAME_RATE),
        SCREEN_FRAME_RATE,
        quantizer,
    )
}
