//! Encodes screen content within a rate, a frame size limit and a chain size limit.

use std::borrow::Cow;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime};

use super::rate_control::{RateController, get_quantizer_step};
use super::still::{PendingFrame, QualityLimit, StillEncoder};
use crate::{AccessUnit, CodecError, EncoderConfig, H264Encoder, Picture, PictureSize, ScreenMode};

/// Screen captures per second.
pub(crate) const SCREEN_FRAME_RATE: u32 = 10;

/// The target of moving content as a fraction of the screen rate. The accepted range is 0.95 to 1.
const RATE_FRACTION: f64 = 0.96;
/// The size limit of a still picture, in seconds at the screen rate. With the channel delay, a
/// fade and repair, such a frame still arrives within 2 s.
const MAX_STILL_FRAME_S: f64 = 0.8;
/// The size up to which a still picture of low PSNR gets a quantizer finer than the usual finest.
const MAX_REFINED_FRAME_S: f64 = 0.25;
/// The size limit of a frame that other frames follow closely and must wait for.
const MAX_MOVING_FRAME_S: f64 = 0.45;
/// The size limit of a keyframe and all its delta frames, which a late joiner must collect.
const MAX_CHAIN_S: f64 = 1.25;
/// Captures are skipped while more than this much earlier output is waiting for the channel.
const MAX_BACKLOG_S: f64 = 0.45;
/// Above this quantizer, halving the resolution gives the better picture.
const MAX_QUANTIZER: u8 = 46;
/// The size limit is never below this, which any picture meets at the smallest resolution.
const MIN_FRAME_LIMIT_BYTES: f64 = 1000.0;
const MAX_HALVING_COUNT: u8 = 8;
/// Added to the quantizer at each position of a film's chain, which evens out the frame sizes.
const FILM_QUANTIZER_OFFSETS: [u8; 5] = [4, 2, 1, 0, 0];
/// Gives a receiver two keyframes, instead of one, between a fade and the 2 s freshness limit.
const SCROLLING_GROUP_LENGTH: u32 = 7;

impl ScreenMode {
    /// Returns the captures from the start of a chain to the keyframe that replaces it. A film leaves
    /// little capacity for repair, so after a fade the next keyframe is the fastest recovery.
    fn get_group_length(self) -> u32 {
        match self {
            Self::Still => SCREEN_FRAME_RATE,
            Self::Scrolling => SCROLLING_GROUP_LENGTH,
            Self::Film => FILM_QUANTIZER_OFFSETS.len() as u32,
        }
    }

    /// Returns the usual finest quantizer. Text has about 42 dB at its value, and a film uses all of its rate.
    fn get_min_quantizer(self) -> u8 {
        match self {
            Self::Still => 31,
            Self::Scrolling => 30,
            Self::Film => 18,
        }
    }

    fn get_initial_quantizer(self) -> u8 {
        if self == Self::Film {
            33
        } else {
            self.get_min_quantizer()
        }
    }
}

/// The encoder of one screen stream.
pub(crate) struct ScreenEncoder {
    bytes_per_second: f64,
    mode: ScreenMode,
    /// At most one of the two encoders has a reference picture: the one that made the last frame.
    motion_encoder: Option<H264Encoder>,
    still_encoder: StillEncoder,
    rate_controller: RateController,
    /// How many times the resolution is halved before encoding.
    halving_count: u8,
    /// When a channel at the screen rate has sent all frames so far.
    drain_time: LocalTime,
    /// When a keyframe replaces the chain, if the chain has delta frames.
    keyframe_time: LocalTime,
    chain_bytes: usize,
    delta_frame_count: usize,
    pending_frame: PendingFrame,
}

impl ScreenEncoder {
    pub fn new(start: LocalTime, screen_kbps: u32, mode: ScreenMode) -> Self {
        let bytes_per_second = convert_rate(screen_kbps);
        Self {
            bytes_per_second,
            mode,
            motion_encoder: None,
            still_encoder: StillEncoder::default(),
            rate_controller: create_rate_controller(bytes_per_second, mode),
            halving_count: 0,
            drain_time: start,
            keyframe_time: start,
            chain_bytes: 0,
            delta_frame_count: 0,
            pending_frame: PendingFrame {
                is_change: true,
                is_scene_change: true,
                is_keyframe: true,
            },
        }
    }

    /// Prepares for unrelated content. The backlog of the previous content still counts.
    pub fn reset_content(&mut self, mode: ScreenMode) {
        self.mode = mode;
        self.set_halving_count(0);
    }

    /// Changes the rate. The resolution is chosen again.
    pub fn set_rate(&mut self, screen_kbps: u32) {
        self.bytes_per_second = convert_rate(screen_kbps);
        self.set_halving_count(0);
    }

    pub fn get_mode(&self) -> ScreenMode {
        self.mode
    }

    /// Records that the picture has changed since the last frame.
    pub fn record_change(&mut self, is_scene_change: bool) {
        self.pending_frame.is_change = true;
        self.pending_frame.is_scene_change |= is_scene_change;
    }

    pub fn request_keyframe(&mut self) {
        self.pending_frame.is_keyframe = true;
    }

    /// Does the work for the next frame that does not depend on its picture.
    pub fn prepare_reference(&mut self) -> Result<(), CodecError> {
        self.still_encoder.prepare_reference()
    }

    /// Returns when the backlog leaves room for the pending frame, if there is one.
    pub fn get_pending_time(&self) -> Option<LocalTime> {
        let max_backlog_s = if self.mode == ScreenMode::Still {
            0.1
        } else {
            MAX_BACKLOG_S
        };
        (self.pending_frame != PendingFrame::default())
            .then(|| self.drain_time - Duration::from_secs_f64(max_backlog_s))
    }

    /// Returns when a keyframe is due to replace the chain, if the chain has delta frames.
    pub fn get_keyframe_time(&self) -> Option<LocalTime> {
        (self.delta_frame_count > 0).then_some(self.keyframe_time)
    }

    /// Encodes `picture` if a frame is due at `now`. The caller sets the frame's timestamps.
    pub fn encode(
        &mut self,
        now: LocalTime,
        picture: &Picture,
    ) -> Result<Option<InputFrame>, CodecError> {
        if self.get_keyframe_time().is_some_and(|time| time <= now) {
            self.request_keyframe();
        }
        if self.get_pending_time().is_none_or(|time| time > now) {
            return Ok(None);
        }
        if self.mode == ScreenMode::Still {
            self.set_halving_count(0);
        } else if self.is_resolution_too_high(picture.get_size()) {
            self.set_halving_count(self.halving_count + 1);
        }
        let unit = self.encode_within_limits(picture, self.get_frame_limit(now))?;
        // After a rest on a keyframe, the interval starts again at the first delta frame.
        if unit.is_keyframe || now >= self.keyframe_time {
            self.keyframe_time =
                now + Duration::from_secs(self.mode.get_group_length().into()) / SCREEN_FRAME_RATE;
        }
        if unit.is_keyframe {
            self.chain_bytes = 0;
            self.delta_frame_count = 0;
        }
        self.chain_bytes += unit.data.len();
        self.delta_frame_count += usize::from(!unit.is_keyframe);
        self.drain_time = self.drain_time.max(now)
            + Duration::from_secs_f64(unit.data.len() as f64 / self.bytes_per_second);

        Ok(Some(InputFrame {
            is_scene_change: std::mem::take(&mut self.pending_frame).is_scene_change,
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
        let limit_s = if self.mode == ScreenMode::Still && was_idle {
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
        self.rate_controller = create_rate_controller(self.bytes_per_second, self.mode);
    }

    fn get_quantizer(&self) -> u8 {
        (self.rate_controller.get_quantizer().round() as u8)
            .clamp(self.mode.get_min_quantizer(), MAX_QUANTIZER)
    }

    /// Encodes `picture` repeatedly, more coarsely each time, until it fits `limit_bytes` and its
    /// chain's limit. Every retry is a keyframe, because the rejected frame is never sent.
    fn encode_within_limits(
        &mut self,
        picture: &Picture,
        limit_bytes: f64,
    ) -> Result<AccessUnit, CodecError> {
        let chain_room = MAX_CHAIN_S * self.bytes_per_second - self.chain_bytes as f64;
        let mut quantizer = self.get_quantizer();
        loop {
            let excess_ratio = match self.encode_once(picture, quantizer) {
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
            self.request_keyframe();
            // Keyframes of text shrink more slowly than the model predicts, hence the factor.
            quantizer =
                quantizer.saturating_add((1.6 * get_quantizer_step(excess_ratio)).ceil() as u8);
            if quantizer > MAX_QUANTIZER {
                self.set_halving_count(self.halving_count + 1);
                quantizer = self.get_quantizer();
            }
        }
    }

    fn encode_once(&mut self, picture: &Picture, quantizer: u8) -> Result<AccessUnit, CodecError> {
        let size = self.get_coded_size(picture.get_size());
        let picture = if size == picture.get_size() {
            Cow::Borrowed(picture)
        } else {
            Cow::Owned(picture.resize(size))
        };
        if self.mode == ScreenMode::Still {
            self.motion_encoder = None;
            let is_unconstrained =
                quantizer == self.mode.get_min_quantizer() && self.halving_count == 0;
            let refinement_s = if is_unconstrained {
                MAX_REFINED_FRAME_S
            } else {
                0.0
            };
            let limit = QualityLimit {
                min_quantizer: quantizer,
                refinement_bytes: refinement_s * self.bytes_per_second,
            };
            return self
                .still_encoder
                .encode(&picture, limit, self.pending_frame);
        }
        self.still_encoder = StillEncoder::default();
        let config = EncoderConfig {
            is_screen_mode: self.mode == ScreenMode::Scrolling,
            has_cabac: true,
            slice_count: (size.height / 256).clamp(1, 4) as u8,
            ..EncoderConfig::new(size, SCREEN_FRAME_RATE)
        };
        let reusable_encoder = self
            .motion_encoder
            .take()
            .filter(|encoder| encoder.get_config() == config);
        let mut encoder = reusable_encoder.map_or_else(|| H264Encoder::new(config), Ok)?;
        let is_keyframe = self.pending_frame.is_keyframe;
        let position = if is_keyframe {
            0
        } else {
            self.delta_frame_count + 1
        };
        let offset = FILM_QUANTIZER_OFFSETS
            .get(position)
            .filter(|_| self.mode == ScreenMode::Film)
            .unwrap_or(&0);
        let unit = encoder.encode(&picture, quantizer + offset, is_keyframe)?;
        self.motion_encoder = Some(encoder);
        Ok(unit)
    }
}

fn convert_rate(screen_kbps: u32) -> f64 {
    f64::from(screen_kbps.max(1)) * 125.0
}

fn create_rate_controller(bytes_per_second: f64, mode: ScreenMode) -> RateController {
    RateController::new(
        bytes_per_second * RATE_FRACTION / f64::from(SCREEN_FRAME_RATE),
        mode.get_group_length(),
        mode.get_initial_quantizer(),
    )
}
