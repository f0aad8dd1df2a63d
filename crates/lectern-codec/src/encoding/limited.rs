//! Encodes one screen picture in a given mode, at the quantizer and resolution that fit its limits.

use std::borrow::Cow;
use std::time::Duration;

use super::ScreenMode;
use super::rate_control::{RateController, get_quantizer_step};
use super::sharp::COARSEST_QUANTIZER;
use super::still::{PendingFrame, QualityLimit, StillEncoder};
use crate::{AccessUnit, CodecError, EncoderConfig, H264Encoder, Picture, PictureSize};

/// The most frames per second of moving content.
pub(super) const MAX_FRAME_RATE: u32 = 30;
/// The target of moving content as a fraction of the screen rate. The accepted range is 0.95 to 1.
const RATE_FRACTION: f64 = 0.957;
/// The size, in seconds at the screen rate, up to which a still picture of low PSNR gets a
/// quantizer finer than the usual finest.
const MAX_REFINED_FRAME_S: f64 = 0.25;
const MAX_HALVING_COUNT: u8 = 8;
/// Added to the quantizer at the first positions of a film's chain, which evens out the frame sizes.
const FILM_QUANTIZER_OFFSETS: [u8; 3] = [4, 2, 1];

impl ScreenMode {
    /// Returns the time from the start of a chain to the keyframe that replaces it. Motion leaves
    /// little capacity for repair, so after a fade the next keyframe is the fastest recovery.
    pub(super) fn get_chain_duration(self) -> Duration {
        Duration::from_millis(match self {
            Self::Still => 1000,
            // Gives a receiver two keyframes between a fade and the 2 s freshness limit.
            Self::Scrolling => 700,
            Self::Film => 420,
        })
    }

    /// Returns the usual finest quantizer. Text has about 42 dB at its value, and a film uses all of its rate.
    fn get_min_quantizer(self) -> u8 {
        match self {
            Self::Still => 31,
            Self::Scrolling => 30,
            Self::Film => 18,
        }
    }

    fn create_rate_controller(self, screen_kbps: u32) -> RateController {
        let rate = 125.0 * f64::from(screen_kbps) * RATE_FRACTION;
        let initial_quantizer = match self {
            Self::Film => 30,
            _ => self.get_min_quantizer(),
        };
        let chain_bytes = rate * self.get_chain_duration().as_secs_f64();
        RateController::new(chain_bytes / 2.0, 2, initial_quantizer)
    }
}

/// What the next frame must be.
#[derive(Clone, Copy)]
pub(super) struct FrameRequest {
    pub pending: PendingFrame,
    pub max_bytes: f64,
    /// The room that is left in the chain.
    pub max_delta_bytes: f64,
    /// The number of frames in the chain.
    pub chain_length: usize,
    /// The mean time between the frames of moving content.
    pub frame_interval: Duration,
}

pub(super) struct LimitedEncoder {
    screen_kbps: u32,
    mode: ScreenMode,
    /// At most one of the two encoders has a reference picture: the one that made the last frame.
    motion_encoder: Option<H264Encoder>,
    still_encoder: StillEncoder,
    rate_controller: RateController,
    /// How many times the resolution is halved before encoding.
    halving_count: u8,
}

impl LimitedEncoder {
    pub fn new(screen_kbps: u32) -> Self {
        Self {
            screen_kbps,
            mode: ScreenMode::Still,
            motion_encoder: None,
            still_encoder: StillEncoder::default(),
            rate_controller: ScreenMode::Still.create_rate_controller(screen_kbps),
            halving_count: 0,
        }
    }

    pub fn get_mode(&self) -> ScreenMode {
        self.mode
    }

    /// Starts the choice of quantizer and resolution again.
    pub fn reconfigure(&mut self, mode: ScreenMode, screen_kbps: u32) {
        (self.mode, self.screen_kbps) = (mode, screen_kbps);
        self.set_halving_count(0);
    }

    /// Does the work for the next still frame that does not depend on its picture.
    pub fn prepare_reference(&mut self) -> Result<(), CodecError> {
        self.still_encoder.prepare_reference()
    }

    /// Encodes `picture` as a keyframe of a deck's quality.
    pub fn sharpen_picture(&mut self, picture: &Picture) -> AccessUnit {
        self.motion_encoder = None;
        self.still_encoder
            .sharpen_picture(picture, self.screen_kbps)
    }

    /// Encodes `picture` repeatedly, more coarsely each time, until it fits `request`. Every retry
    /// is a keyframe, because the rejected frame is never sent.
    pub fn encode(
        &mut self,
        picture: &Picture,
        mut request: FrameRequest,
    ) -> Result<AccessUnit, CodecError> {
        if self.mode == ScreenMode::Still {
            self.set_halving_count(0);
        } else if self.is_resolution_too_high(picture.get_size()) {
            self.set_halving_count(self.halving_count + 1);
        }
        let mut quantizer = self.choose_quantizer(request);
        loop {
            let excess_ratio = match self.encode_once(picture, quantizer, request) {
                Ok(unit) => {
                    let byte_count = unit.data.len() as f64;
                    if byte_count <= request.max_bytes
                        && (unit.is_keyframe || byte_count <= request.max_delta_bytes)
                    {
                        self.rate_controller.record_frame(
                            unit.data.len(),
                            quantizer,
                            unit.is_keyframe,
                        );
                        return Ok(unit);
                    }
                    byte_count / request.max_bytes
                }
                // OpenH264 fails when incompressible content overflows its output buffer.
                Err(_) if self.halving_count < MAX_HALVING_COUNT => f64::INFINITY,
                Err(error) => return Err(error),
            };
            request.pending.is_keyframe = true;
            // Keyframes of text shrink more slowly than the model predicts, hence the factor.
            quantizer =
                quantizer.saturating_add((1.6 * get_quantizer_step(excess_ratio)).ceil() as u8);
            if quantizer > COARSEST_QUANTIZER {
                self.set_halving_count(self.halving_count + 1);
                quantizer = self.choose_quantizer(request);
            }
        }
    }

    /// Returns whether moving content of `size` cannot be encoded in real time or within the rate.
    fn is_resolution_too_high(&self, size: PictureSize) -> bool {
        let is_too_slow = self.get_coded_size(size).get_pixel_count()
            > PictureSize::new(2048, 1280).get_pixel_count();
        let is_over_rate =
            self.rate_controller.get_quantizer() > f64::from(COARSEST_QUANTIZER) + 3.0;
        (is_too_slow || is_over_rate) && self.halving_count < MAX_HALVING_COUNT
    }

    fn get_coded_size(&self, size: PictureSize) -> PictureSize {
        size.scale_by(0.5_f32.powi(self.halving_count.into()))
            .to_encodable()
    }

    fn set_halving_count(&mut self, halving_count: u8) {
        self.halving_count = halving_count;
        self.rate_controller = self.mode.create_rate_controller(self.screen_kbps);
    }

    fn choose_quantizer(&mut self, request: FrameRequest) -> u8 {
        let chain_duration = self.mode.get_chain_duration();
        self.rate_controller
            .set_group_length(chain_duration.div_duration_f64(request.frame_interval));
        (self.rate_controller.get_quantizer().round() as u8)
            .clamp(self.mode.get_min_quantizer(), COARSEST_QUANTIZER)
    }

    fn encode_once(
        &mut self,
        picture: &Picture,
        quantizer: u8,
        request: FrameRequest,
    ) -> Result<AccessUnit, CodecError> {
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
                refinement_bytes: refinement_s * 125.0 * f64::from(self.screen_kbps),
            };
            return self.still_encoder.encode(&picture, limit, request.pending);
        }
        self.still_encoder = StillEncoder::default();
        let config = EncoderConfig {
            is_screen_mode: self.mode == ScreenMode::Scrolling,
            has_cabac: true,
            slice_count: (size.height / 256).clamp(1, 4) as u8,
            ..EncoderConfig::new(size, MAX_FRAME_RATE)
        };
        let reusable_encoder = self
            .motion_encoder
            .take()
            .filter(|encoder| encoder.get_config() == config);
        let is_keyframe = request.pending.is_keyframe || reusable_encoder.is_none();
        let mut encoder = reusable_encoder.map_or_else(|| H264Encoder::new(config), Ok)?;
        let offset = FILM_QUANTIZER_OFFSETS
            .get(if is_keyframe { 0 } else { request.chain_length })
            .filter(|_| self.mode == ScreenMode::Film)
            .unwrap_or(&0);
        let unit = encoder.encode(&picture, quantizer + offset, is_keyframe)?;
        self.motion_encoder = Some(encoder);
        Ok(unit)
    }
}
